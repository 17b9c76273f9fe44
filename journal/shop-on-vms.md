# The shop on small VMs

## With rows in files

We measured `0b57636` on separate VMs with AMD EPYC cores, 300 million rows a node, `--memory 4GiB` and 48 clients. **No answer was wrong**, of 482 million that were checked.

| | Goal | Measured | |
|---|---|---|---|
| Three four-core VMs, at 150,000/s | twice the floor's p99 at most | All was answered, but the p99 of writes was 74 ms to the floor's 18, which is 4 times. A second set of VMs did not keep up | **missed** |
| The most that they answer | | 290,000/s on one set and 255,000 on the other, both while refusing much more | |
| The most that three eight-core VMs answer | 1.7 times as much | 1.1 to 1.2 million a second, which is about 4 times. These were other machines, so not all of that is the cores | met |

A four-core VM had 16 GB, and an eight-core one 32. The rows took 2 GiB on each, and loaded in 140 and 170 s on four cores, and in 80 to 90 s on eight. The clients ran on four eight-core VMs.
A bare round trip took 1.2 to 2.5 ms, and a sync under load 0.3 to 1.8 ms. The network is a tunnel, which uses the VMs' own cores. The hosts were shared, at times with our own other runs, and took CPU from nodes and generators alike.
Every trial lasted 15 s, after 7 or 8 of warm-up. **Such short trials flatter**, since they have far fewer ids than a long run.

### Against the floor

Larch and [the floor](../compare/README.md#the-floor) took turns at 150,000 commands a second, from the same generators. Larch had 3.3 million live holds (`--fill holds`). Each figure is a p99 in ms.

| VMs | | 1 | 2 | 3 | 4 | 5 | Median | Times the floor |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| D | Larch, reads | 43 | 61 | 42 | 57 | 53 | 53 | 2.9 |
| | Larch, writes | 59 | 94 | 58 | 74 | 74 | 74 | **4.0** |
| | The floor | 16 | 15 | 18 | 23 | 32 | 18 | |
| E | Larch, reads | 277 | 289 | 293 | 287 | 264 | 287 | 3.1 |
| | Larch, writes | 266 | 283 | 289 | 276 | 255 | 276 | **2.9** |
| | The floor | 122 | 131 | 95 | 30 | 46 | 95 | |

Larch's nodes stayed up during the floor's trials, and used 0.2 of a core each. The floor's fifth trial also overlapped the release of Larch's holds. Both can only have flattered the ratio.

**On set D** every command was answered, at 35 to 36 µs of CPU each. The median write took 21 to 28 ms, and the floor's 8. A node's process used 1.6 to 1.9 cores and its whole VM 2.5 to 3.1; seen from outside, the VMs were 84 to 89% busy.
The hosts took up to 0.4 of a core from a node, and up to 3.3 of eight from a generator. The row cache missed 36% of look-ups, and 0.3% reached the disk.

**On set E** the host took 0.8 to 2.4 cores from one node. Larch answered only 117,000 to 142,000 commands a second, at 33 to 41 µs each, while the floor answered all.

### The most that is answered

These trials began with no holds. Each cell is the thousands of commands answered a second, the p99 of writes in ms, and the CPU a command in µs.

| Offered/s | Four cores, set D | Set D with `--cores 3` | Four cores, set E |
|--:|---|---|---|
| 150,000 | 149; 167; 40 | 150; 145; 35, and again 150; 104; 34 | 150; 93; 37 |
| 200,000 | | | 161; 289; 37 |
| 250,000 | | 250; 138; 23 | 201; 309; 31 |
| 300,000 | 257; 285; 25 | | 226; 299; 29 |
| 350,000 | | 256; 305; 24 | 222; 303; 28 |
| 400,000 | 265; 301; 25 | | 219; 344; 30 |
| 500,000 | 196; 16,200; 38 | | **256**; 5,600; 28 |
| 600,000 | **291**; 16,000; 26 | | |
| 700,000 | 105; 18,500; 64 | | |
| 850,000 | 255; 15,200; 30 | | |

| Offered/s | Eight cores, four generators | Loaded anew, eight generators |
|--:|---|---|
| 150,000 | 150; 16.5; 37 | |
| 300,000 | 300; 41; 26 | |
| 400,000 | 400; 34; 21 | |
| 500,000 | 500; 80; 21 | 500; 31; 24 |
| 600,000 | 599; 29; 20 | |
| 750,000 | 748; 27; 18 | |
| 800,000 | 793; 229; 17 | |
| 950,000 | 940; 84; 16 | |
| 1,000,000 | | 998; 60; 16 |
| 1,100,000 | 1,093; 134; 15 | |
| 1,200,000 | | **1,112**; 6,600; 15 |
| 1,300,000 | **1,204**; 387; 14 | |
| 1,400,000 | | 980; 11,200; 20 |
| 1,600,000 | | 916; 18,500; 26 |

From 800,000 a second, four generators left some commands unsent, so we tried eight. The nodes then answered everything at a million a second, and refused commands beyond that.

**Both sizes run out of CPU, but not all of it is Larch's.** At its limit, a node's process used 1.8 to 2.3 of four cores, or 5.1 to 5.8 of eight. The tunnel and the kernel took about one more in either case.
Seen from outside, the four-core VMs were then 82 to 96% busy, and the eight-core ones 78 to 88%. Packets cost about the same at any rate, so a command is cheaper on the larger node: 15 µs against 25. That is why doubling the cores can more than double the rate.

| One eight-core node at 1.1 million a second, for 8 s | Of its CPU |
|---|--:|
| Applying, with its look-ups and saves | 40% |
| Clients' sockets, with the reads that are served there | 24% |
| Stepping ranges | 12% |
| Compactions | 9% |
| Reading from other nodes | 5% |
| Across all of these: look-ups in files; system calls; taking locks | 25%; 18%; 5% |

**Far beyond the limit, refusing does not keep up.** On set D, from 500,000 a second, attempts ran out of time instead of being refused, and what was answered fell as low as 105,000 a second.
At 500,000, about 160,000 attempts to write ended as `UNKNOWN` each second, and their callers kept trying until the trial ended. The eight-core nodes also timed out from 1.2 million. All of those writes were settled afterwards. We have not found the cause.

## Before rows were kept in files

These were the first measurements of the shop, with the goals of that time. Three four-core VMs held 25,000 commands a second for 40 minutes in one run of two.
A program that only passes packets and syncs later missed a p99 of 20 ms on such VMs in 15 trials of 24, at any rate. So the number is now [measured on pinned cores of one quiet machine](earlier-three-nodes.md).

| Three four-core VMs, 900 million rows each | Goal | Measured | |
|---|---|---|---|
| The rate held for 40 minutes | 150,000/s, and 4 × `9965a09` on the same machines | 25,000/s on one set of VMs. On the set where `9965a09` held 10,000, it did not hold 25,000 | **missed** |
| The same, with the page cache held to a quarter of the data | 75,000/s | 16,000/s, for 30 s | **missed** |
| Against PostgreSQL | 10 × | At most 2.5 ×; PostgreSQL held 10,000/s for 30 s, with 60 million rows | **missed** |
| Node CPU a command, at the held rate | 45 µs | 169 µs; `9965a09` took 405 | **missed** |
| Offered twice the rate | 90% of it still answered | All of 50,000/s was answered. Of 150,000/s, 74,000 to 86,000 were, and the rest refused | met |
| 20 million live holds | none refused or late, within memory, three quarters of the rate, a restart in 10 s | [Kept, within 5% of `--memory`, but some expired late](#twenty-million-holds) | **missed** |
| The first benchmark, in memory | a tenth slower at most | [850,000/s in three runs of three, as before](earlier-performance.md#in-memory) | met |

**The machines** were VMs with four AMD EPYC cores and 16 GB, and `--memory 4GiB`. A sync took 0.4 to 0.8 ms under load, and a bare round trip 1.5 to 2.5 ms. The 48 clients ran on four other VMs.
Two things about them set these figures. Their network is a tunnel, whose processes took 0.9 of each VM's four cores. And their hosts were shared, also with our own other runs: at times a VM lost half a core or more, and its p99 doubled.

### Forty minutes

Each run had 25 minutes of warm-up, in which holds and ids reached their steady state, and 15 that were measured. The three runs of `c302658` overlapped in time, on three sets of VMs. Latencies are p50 / p99 / p99.9 / slowest, in ms.

| Commit | VMs | Offered/s | | Reads | Writes | CPU µs | Memory, MiB | Store, GB | Live holds | Missed the row cache | Reached the disk |
|---|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `c302658` | C | 25,000 | held | 7.6 / 16.8 / 24 / 78 | 9.0 / 19.6 / 29 / 95 | 169 | 3,369 | 7.4 | 560,000 | 42% | 3.6% |
| | A | 25,000 | **missed** | 7.6 / 18.8 / 30 / 391 | 9.2 / **23.9** / 43 / 1,303 | 174 | 3,334 | 7.2 | 559,000 | 43% | 3.5% |
| | B | 15,000 | held | 4.5 / 11.2 / 18 / 114 | 5.6 / 13.4 / 21 / 169 | 260 | 3,304 | 7.1 | 318,000 | 45% | 6.3% |
| `9965a09` | A | 10,000 | held | 4.1 / 11.2 / 23 / 153 | 5.0 / 13.3 / 30 / 184 | 405 | 3,411 | 15.3 | 226,000 | | |

Each run at 25,000 checked 67 million answers, and no hold expired late. In the one that missed, 1,409 commands went unanswered. Seen from outside, the busiest VMs used 96 to 99% of their cores.

We also began 25,000 on set B, and 20,000 and then 15,000 on a fourth set. We stopped those within ten minutes, with p99s of 20 to 60 ms, while their hosts were taking up to 1.7 cores from a VM. `9965a09` ran an hour earlier, when fewer of our VMs were busy, and repeated a reserve in place of each `EXTEND`, which it lacks.

```sh
shop="larch bench --addr a:7400,b:7400,c:7400 --profile larchmont --keys 900000000 --ranges 500 --ledger ledger"
$shop --load-only    # ten minutes, at 1.5 million rows a second
$shop --reuse --rate 25000 --warmup 25m --duration 15m --shards 4 --shard $i --start-at $time --json > $i.json
larch bench --merge 0.json 1.json 2.json 3.json
```

### Other rates

These are single trials of 20 to 45 s. Each cell is the p99 of writes in ms, and the CPU a command in µs. Larch's best and worst sets of VMs are shown where it ran on several.

| Offered/s | `9965a09` | Larch, with prefetch and pages | With a quarter of the page cache | PostgreSQL, 60 million rows |
|--:|---|---|---|---|
| 8,000 to 10,000 | 20 ms, 404 µs | | 15 ms, 450 µs | 18 ms, 407 µs |
| 12,000 to 13,000 | 23 ms | | 15 ms, 335 µs | 23 ms |
| 15,000 to 16,000 | 24 ms | | 18 ms, 274 µs | 28 ms |
| 20,000 to 25,000 | 122 ms | | 30 ms, 201 µs | 47 ms |
| 30,000 | 154 ms | 26 to 34 ms, 157 µs | | |
| 40,000 | collapsed | 34 to 59 ms, 120 to 130 µs | | |
| 55,000 | | 113 ms, 107 µs | | |
| 70,000 | | 119 ms, 92 µs | | |

With a quarter of the page cache, which was 1.4 GB, 37 to 54% of look-ups reached the disk. Those trials had no holds filled in beforehand, and the VM's host may have cached the disk.
PostgreSQL 15 had two standbys with quorum commit, and packed up to 64 commands into a transaction. The disks had room for only a fifteenth of the rows, all of which fitted in its memory. Its CPU is that of the three whole machines.

**Overload.** For 15 s of a trial at 25,000 a second, we offered 50,000. All were answered, at a p99 of 26 to 104 ms a second. Offered 150,000, the nodes answered 74,000 to 86,000 a second. Refusals took 31 ms at the p99, and answers
about 265, which counts the callers' retries. The p99 was back where it had been in the second second afterwards. Each is one run.

### Twenty million holds

This is one run. The holds were on a second catalogue of 4 million rows, in the cluster that had the 900 million. They were made at 96,000 a second with a ttl of eight minutes, so they also fell due at that rate, which is four times what the shop's ttl would give.

| | |
|---|---|
| Making them | All were made. 2,441 attempts were refused, and made again. They added 1.2 GB to each store. |
| Memory | Two nodes stayed under 3,650 MiB. The one that was restarted reached 4,305, which is 5% over its budget. |
| The shop at 19,000/s meanwhile | Not held. Just after the last hold was made, the p99 of writes was 141 ms, and 2,601 commands went unanswered. A minute later it was 31 ms, though a node was killed in that trial, and all were answered. |
| That node | It passed `/healthz` after 7.6 s, and `/readyz` after 19.6. The other two served throughout. |
| Expiry | None was early. Of 110,078 that were probed, **907 were more than 2 s late**. The restarted node fell minutes behind with compacting and led nothing, and the run ended after 15.5 million had expired, when a probe got no answer. |

A second run, with no node killed and holds falling due at 103,000 a second, also stopped watching early, after 16 million had expired. We do not have its report. So expiry on time at this size **has not been shown**.

### Against Redis and etcd

Neither can hold the shop's rows, so this is a small shop that fits in memory, on the quiet 32-core VM described [in the performance page](earlier-performance.md#in-memory), with time scaled by 20. Larch is `65688c6`. Each cell is one trial of 10 s: the p99 of writes in ms, and the CPU a command in µs.

| Offered/s | Larch, 20 million rows | Redis 7.0, 20 million | Offered/s | etcd, batched, 1 million |
|--:|---|---|--:|---|
| 50,000 | 5.9, 86 | 5.1, 55 | 5,000 | 6.4, 727 |
| 100,000 | 8.9, 62 | 7.0, 33 | 10,000 | 9.2, 396 |
| 150,000 | 9.3, 48 | 15.6, 27 | 15,000 | 13.9, 264 |
| 200,000 | **451**, 40 | **606**, 30 | 20,000 | 15.2, 200 |
| 250,000 | **1,147**, 41 | **78**, 21 | 30,000 | **76**, 140 |
| 300,000 | 14.5, 33 | **108**, 23 | 40,000 | **96**, 101 |

Up to their first failure, Larch and Redis both held 150,000 a second, and etcd 20,000. Larch left 4% and 9% of commands unanswered at the next two rates, and then held 300,000. We do not know why. Redis's run was stopped before its final audit.

### Where the time goes

At 40,000 to 55,000 commands a second a node's process uses 1.5 to 2 cores, and seen from outside its VM is 95 to 99% busy. The difference is the network: 48 clients make about two packets for each command.

| Of the process's CPU | |
|---|--:|
| Look-ups in the store, at 33 to 50 µs each, though the page cache has nearly all of them | a third |
| Reading and writing sockets, and the work of the readers | a quarter |
| Raft, the log and applying | a fifth |
| Scheduling, flushes, compactions and the rest | a fifth |

So the cost of a command falls as the rate rises, and the tail is poor long before the nodes stop keeping up. We built two designs against the look-ups, [prefetching and looking up once](prefetch.md), and then
[packed the rows](packed-rows.md). Against the packets we built [a shared beat for clients](crowded-nodes.md) and [frames without gRPC](client-frames.md).

We meant to try these next:

1. Let a client send all its commands to one node, which forwards them in bulk. That adds a hop, and cuts its packets to a third.
2. Keep pages in a cache of our own, with an index in memory, so that a look-up need not search Pebble.
3. Measure on machines with real network cards, and try there whether a crowded node should write to its peers on the beat.
