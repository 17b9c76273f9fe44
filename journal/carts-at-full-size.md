# At full size, 22,500 carts a second hold in a short trial, and CPU gives out before 30,000

**Problem.** [One entry for a cart](one-entry-carts.md), a range for each store and the cheaper trees had each been measured alone. The goal
for all together is 30,000 carts a second for 40 minutes, with 900 million rows a node. Release 1b15e70e [held 5,000](the-yardstick.md) in short trials.

**The goal was missed.** Every figure here is from a trial of 15 or 20 s, and each rate at full size was tried once. The 40 minutes were not run.
No answer was wrong, of 286 million.

## Method

Three nodes had four cores and `--memory 4GiB` each, on a quiet 32-core AMD EPYC VM with 128 GiB and one disk. The generator had the other twenty cores.
Each run loaded a new cluster, and filled it with a long run's open carts before each trial. A bare round trip took 0.06 to 0.12 ms, and a bare sync 0.11 to 0.22.

```sh
make build
shop="bin/larch bench --local --profile larchmont --interval 5s --json"
$shop --keys 900000000 --warmup 15s --duration 20s --rate 22500,30000,37500

# During a run. NODE is an "http" address from cluster.json, in the cluster's temporary folder.
curl -o cpu.prof "http://$NODE/debug/pprof/profile?seconds=9"
go tool pprof -tags cpu.prof; go tool pprof -top -cum cpu.prof
curl "http://$NODE/debug/slow"

# Three times, in turn. OLD is a binary of 1b15e70e.
small="$shop --keys 20000000 --warmup 8s --duration 15s"
$small --node-binary "$OLD" --rate 5000,7500
$small --rate 22500,26250
```

Profiles are of one node in the last 10 s of the warm-up, so that they do not disturb the trial. `/debug/slow` was read every 2 s during it, and keeps 1,024 records, so its larger counts may be too low.
Four p99s are those of reads, reserves, commits and other writes, in ms. Bold trials did not hold.

## 900 million rows a node

The first two rows are one run of 954e7734. The others are one run of e86ea610, on another VM. A node had 25 ranges, and no look-up reached the disk.

| Offered | Carts; lines; commands a second | p99s | CPU µs a cart | Busy cores of a node's four | Open carts, millions | Missed the pool | State, GiB; bytes a cart | Log's sync, ms | Generator: cores; lag, ms |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 11,250 | 11,243; 39,348; 150,599 | 8.3, 9.3, 9.5, 9.3 | 597 | 2.3 | 3.5 | 20% | 7.3; 473 | 0.44 | 5.7; 2.6 |
| 15,000 | 14,989; 52,420; 200,653 | 8.9, 10.5, 10.7, 10.4 | 469 | 2.3 | 4.6 | 18% | 8.7; 581 | 0.47 | 6.3; 2.4 |
| 22,500 | 22,494; 78,635; 300,914 | 12.7, 15.7, 15.9, 15.8 | 398 | 3.0 | 6.9 | 18% | 9.5; 464 | 0.59 | 7.5; 4.8 |
| **30,000** | 29,560; 103,404; 396,350 | **143, 156, 64, 106** | 371 | 3.7 | 9.3 | 19% | 11.6; 515 | 0.65 | 9.2; 2.0 |
| **37,500** | 22,724; 79,573; 319,264 | **222, 243, 119, 217** | 475 | 3.8 | 11.3 | 21% | 14.3; 580 | 0.87 | 9.7; 2.6 |

**The nodes' CPU gives out.** At 30,000 the median reserve took 21 ms, and no second had a p99 of writes under 35. The nodes refused 645,000 attempts,
and 1.1% of the commands got no answer. The slow entries had waited for replication (4,629), applying (4,080) or their queue (1,054), none for over 67 ms,
and no sync was slow. A node's heap was 0.9 GiB and its pool 2.5, and it collected garbage once in the trial. At 22,500, the p99 of writes in each second was 13 to 23 ms,
and no entry took over 25. Up to 15,000 there was no slow entry. At 37,500 the cluster made a quarter fewer carts than at 30,000, and 1,866 expiries were late.

## The profile

These are µs for one cart and replica, with its reads and other writes, by the pool of workers that spent them.

| Carts a second | `apply-low` | `apply` | `step` | `compact`, `compact-behind` | `survey` | `log` | `save` | Other | All |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 15,000 | 47 | 19 | 35 | 22 | 14 | 7 | 4 | 21 | 170 |
| 22,500 | 48 | 18 | 24 | 20 | 11 | 4 | 3 | 13 | 141 |
| 30,000 | 45 | 19 | 19 | 23 | 1 | 2 | 3 | 8 | 118 |

Surveys took nothing in the profile at 11,250. We did not find what sets them off. At 30,000 all merges ran in `compact-behind`.

| Stage at 30,000 | Function | µs | Of which |
|---|---|--:|---|
| Look-ups in saved runs | `lookups.findSaved` | 34 | Choosing runs by their filters 13, reading pages 10, locating them 3, finding blocks 3. About 7 of the 34 are for reads. |
| Executing | `Machine.Apply` | 23 | Storing the cart 7, its rules 7 |
| Merges | `Compaction.Step` | 22 | Reading runs 9, writing them 8 |
| Saves | `Machine.save`, Pebble's flushes | 9 | Sorting and packing 7 |
| Sockets | `rawconn.move` | 5 | |
| The rest, by subtraction | | 25 | Gathering keys, calls, Raft and the log |

By their own time, the top functions were system calls (17%, of which cached reads of pages are 6), `prefetch.forReading` (7.6%), `memmove` (3.2%),
`filterWord.admits` (2.2%) and `search.openWindow` (2.0%). No other had over 1.4%. The rate that held used three cores, so we estimate that 30,000 needs
about 100 µs. Look-ups are the largest part, and no one function would give the 18.

## In turn with 1b15e70e, at 20 million rows

We meant to alternate at full size. But by our estimate two such clusters grow to 110 GB, and the disk had 79. The new build is 872608ae.
Each cell has the p99s, and then the CPU µs a cart.

| Build | Carts/s | Run 1 | Run 2 | Run 3 |
|---|--:|---|---|---|
| 1b15e70e | 5,000 | 7.4, 13.6, 13.9, 10.2; 1,442 | 8.0, 10.8, 10.6, 8.8; 1,388 | 7.6, 12.8, 11.5, 13.4; 1,425 |
| | 7,500 | **11.5, 238, 223, 151**; 1,099 | **11.5, 124, 114, 75**; 1,086 | **9.9, 78, 45, 74**; 1,034 |
| New | 22,500 | 10.4, 13.1, 12.8, 13.4; 356 | 11.8, 20.0, 17.7, 19.8; 360 | 9.2, 10.9, 11.1, 10.9; 332 |
| | 26,250 | **18.2, 171, 185, 169**; 310 | 11.3, 13.4, 13.8, 13.5; 336 | **10.9, 25.9, 25.3, 26.0**; 304 |

So the new build held 4.5 times the rate, once narrowly. No rate between 5,000 and 7,500 was tried, so the true ratio is at least 3.
A node's state grew by 418 to 486 bytes a cart, against 1,370 to 1,767.

**Here the log's syncs seem to give out before the CPU.** Both misses at 26,250 came with over a core of each node idle. They had 107 and 12 slow syncs, of up to 96 and 38 ms,
and the trial that held had none. The three nodes share a disk. We did not find whether their own bulk writes or the VM's host delayed it.

## First looks at other traffic

Each is one run of the new build with 20 million rows. 1b15e70e was not run beside them, and only the first found its limit.

| Flag | Carts/s | p99s | CPU µs a cart | Ranges |
|---|--:|---|--:|--:|
| `--no-rule` | 7,500 | 8.8, 15.6, 13.2, 11.9 | 1,001 | 102 |
| | **12,000** | **11.0, 38.9, 36.9, 26.1** | 768 | 110 |
| `--cart-stores 3` | 5,000 | 7.9, 12.0, 11.3, 9.7 | 1,422 | 25 |
| `--lines 40` | 2,000 | 2.7, 5.0, 4.8, 4.8 | 3,344 | 25 |
| `--via redis` | 15,000 | 10.2, 10.6, 9.3, 10.7 | 486 | 25 |

A store on sale and a day's names were not measured.

## What we got wrong

We allowed 250 s for loading 900 million rows, as 1b15e70e had taken. It took 651, and a time limit cut the first run short. The generator sent blocks to four places
half a million rows apart, which used to be four ranges. With a range for each store they were in one, whose entries one core applies.
With the places a quarter of the catalogue apart, the load took 338 s. Those are single runs on different VMs. At 20 million rows both builds loaded 2.7 to 3.8 million rows a second.
