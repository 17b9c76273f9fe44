# Single holds reach 450,000 commands a second, a day's names cost a fifth more CPU, and a shop without a rule holds 8,000 to 10,000 carts

**Problem.** Several goals had never been measured, or rested on [one trial](other-traffic.md). This page has every run that followed. Nothing was changed for them.

| Goal | Measured | Verdict |
|---|---|---|
| Single holds at full size: 600,000 commands a second | 450,000, in two runs of three | **Missed** |
| With a day's names: 80% of the shop's rate | On one node, about 84% by CPU. It missed 18,000, the lowest rate tried, where a node without them held 18,000 to 21,000. | **Not shown** |
| No rule, in 500 ranges: 12,000 carts a second | 8,000 in two trials of three, and 10,000 in one | **Missed** |
| Baskets of 40 lines: 3 × 1b15e70e | Both builds missed, side by side on one disk | **Not settled** |
| Export, backup, restore and rebuild: none a tenth worse than 1b15e70e | −41%, +5%, +4% and −19% | Met |
| Import, likewise | +7% for new rows, and +37% for new counts | **Missed** for new counts |
| The TypeScript package within a fifth of its bare library | 1.06 to 1.14, but 1.27 and 1.29 for many reads at once | **Missed** for those reads |

Each sitting had a 32-core AMD EPYC VM to itself, with 128 GiB and one disk of 83 GB. Nodes had four cores and `--memory 4GiB`. A bare round trip took 0.05 to 0.08 ms, and a bare sync 0.12 to 0.29.
Four p99s are those of reads, reserves, commits and other writes, in ms. Bold trials did not hold. Profiles are of one node, in 3 s of the last trial's warm-up.

## Single holds

```sh
shop="larch bench --local --dir shop --ledger shop.ledger --profile larchmont --keys 900000000 --id-window 30s"
$shop --load-only
$shop --reuse --single-holds --time-scale 20 --warmup 20s --duration 20s --rate 450000,600000,750000
```

The build was 9d16ade5. Three runs used one folder, and each was interrupted at its first miss. None of 210 million answers was wrong, and every audit finished.
A node had 25 ranges, and 10.2 or 13.6 million live holds. About 13% of look-ups missed the buffer pool, and none reached the disk.

| Run | Commands/s | p99s | CPU µs a command | Busy cores | State, GB | |
|--:|--:|---|--:|---|--:|---|
| 1 | 450,000 | 11.7, 15.9, 15.0, 16.1 | 17.8 | 2.7, 2.6, 2.7 | 8.0 | |
| | **600,000** | **156, 142, 82, 133** | 18.7 | 3.7, 3.6, 3.8 | 9.1 | 1.1% got no answer |
| 2 | 450,000 | 11.6, 13.6, 13.2, 13.8 | 18.9 | 2.7, 2.9, 3.0 | 10.1 | |
| | **600,000** | **27.6, 38.1, 35.6, 38.4** | 18.2 | 3.6, 3.6, 3.7 | 10.6 | All were answered |
| 3 | **450,000** | **36.1, 53.2, 44.3, 61.7** | 19.6 | 3.2, 3.0, 3.3 | 11.8 | The host took 5.9 of the 32 cores, and the generator lagged by 12 ms |

**CPU gives out.** Trials miss from about 3.2 busy cores, which at 18 µs is 530,000 a second. The goal needs 16 µs. In another sitting 1b15e70e had held 300,000 in two runs of three, and took 23 to 25 µs at 400,000.

At 600,000 in the first run, look-ups had 26% of the profile, surveys 20%, executing 14%, merges 7% and sockets 5%. We took the surveys for a cheap gain, but they come in bursts about 45 s apart, and 3 s cannot show their average.
Nor is the miss one burst: the usual second's p99 of writes was 65 ms in one run and 30 in the other.

## A day's names

Three copies of 470 million names take over 90 GB, and real carts would have taken 20 minutes to make them. So these things differ from the shop:

- **Each cluster was one node.** It serves all the reads and replicates nothing, so only the ratio means anything.
- **420 million of the names were made with `--bare-carts`,** and 50 million without. Bare carts' records have no lines, so they halve the bytes, though not the number of names.
- The names were made in ten minutes, on 21 cores with 24 GiB. None was old enough to be forgotten. The history was 30 s.
- The limit of open files was 20,000, where [the manual](../docs/operations.md#the-id-window) asks for 65,536. The node with the names had 6,862 files, and could keep 5,000 open.
- The audit after the bare names was cut off at 103 million keys of 141, so the trials had to learn those keys' counts again.

```sh
one="larch bench --local --nodes 1 --dir $d --ledger $d.ledger --profile larchmont --keys 900000000"
$one --load-only    # and meanwhile: larch config set history 30s
names="$one --cores 21 --memory 24GiB --reuse --rate 100 --duration 1s --fill none"
$names --extra-ids 50000000; $names --extra-ids 420000000 --bare-carts    # for one of the two
$one --memory 4GiB --reuse --warmup 7s --duration 12s --rate 18000,21000,21000,24000,24000,27000
```

The build was f602204b. The two nodes ran side by side, each with 16 cores for itself and its generator, and stopped after three misses in a row. Their logs' syncs took 0.37 to 0.49 ms, so they did not disturb each other there.
None of the trials' 110 million answers was wrong, and both their audits finished.

| Carts/s | Few names: p99s | CPU µs a cart | Busy cores | 470 million: p99s | CPU µs a cart | Busy cores |
|--:|---|--:|--:|---|--:|--:|
| 18,000 | 9.6, 14.0, 13.7, 14.0 | 139 | 2.5 | **14.3, 23.7, 23.2, 24.2** | 183 | 3.3 |
| 21,000 | 11.1, 17.7, 16.9, 18.0 | 138 | 2.9 | **18.3, 30.6, 29.2, 30.6** | 164 | 3.5 |
| 21,000 | **14.7, 22.4, 21.2, 23.3** | 153 | 3.2 | **171, 181, 108, 159**; 1.5% got no answer | 166 | 3.5 |
| 24,000 | **12.9, 21.8, 21.1, 22.4** | 139 | 3.4 | | | |
| 24,000 | **27.6, 42.0, 41.5, 42.0** | 146 | 3.5 | | | |

By the medians a cart costs 166 µs against 139, which would allow 84% of the rate. The p99 was 22 to 24 ms at 18,000 against 21,000 to 24,000, which is 75 to 86%. But no trial with the names held: we had begun the list too high.

**The names take the buffer pool's memory.** It fell from 2.6 GB to 1.7, and the look-ups that missed it rose from 22% to 35%. Look-ups rose from 35% of the profile to 44%. None reached the disk, since the kernel cached all 28 GB.
So more `--memory` should win most of it back, which we did not try.

| By the node's gauges | Disk, bytes a name | Indexes and filters, bytes a name |
|---|--:|--:|
| Real carts and other writes | 69 | |
| Bare carts and other writes | 37 | 2.5, with memory to spare |
| All 470 million, in 4 GiB | 41 | 1.3 to 1.6 |

The manual had said 63 bytes on disk, and now says 69. Its figures for memory stand.

## Without a rule, in 520 ranges

`--keys 260000000 --no-rule --ranges 520 --warmup 6s --duration 10s`, on three nodes of f602204b, in one run. Our time limit cut off its closing audit, and with that its report, so we lack the number of ranges at the end. No trial had a wrong answer.

| Carts/s | p99s | CPU µs a cart |
|--:|---|--:|
| 6,000 | 10.0, 14.5, 13.4, 11.1 | 1,356 |
| 8,000 | **11.3, 20.9, 19.2, 14.2** | 1,124 |
| | 10.5, 17.2, 16.2, 12.2 | 1,113 |
| | 10.5, 16.1, 15.3, 12.0 | 1,106 |
| 10,000 | **11.6, 30.3, 30.8, 19.2** | 941 |
| | **11.3, 24.3, 22.8, 15.7** | 961 |
| | 11.3, 19.2, 18.0, 13.8 | 930 |
| 12,000 | **13.4, 40.7, 35.3, 25.5** | 844 |
| | **11.1, 20.9, 18.9, 14.0** | 801 |
| | **11.5, 22.1, 20.4, 14.6** | 831 |

At each rate the first trial, which follows its fill, was the worst. At 12,000 the nodes used 3.2 to 3.4 cores each, and missed by 1 or 2 ms in the later trials. Only reserves and commits missed there, which take two rounds of consensus.
Five times the ranges and thirteen times the rows cost only 5 to 11% more CPU than [the small shop](other-traffic.md#carts-that-span-ranges-and-long-ones).
The profile is flat: look-ups 23%, executing 15%, sockets 12%, saves 8%, the log 7% and merges 6%. Apart from system calls, no function has over 3.5%. We saw no small change that would help.

## Long baskets: two clusters on one disk spoil each other

To save time, 1b15e70e and 2cdbc8b4 ran side by side, with 15 and 17 cores, by `--keys 20000000 --lines 40 --warmup 5s --duration 10s`. That was a mistake. None of 22 million answers was wrong, and both audits finished.

| Build | Carts/s | p99s | CPU µs a cart | Busy cores | The log's mean sync, ms | Unanswered |
|---|--:|---|--:|---|--:|--:|
| 1b15e70e | **1,000** | **11.1, 167, 114, 74** | 6,511 | 2.1, 2.1, 2.2 | 3.4 | 0 |
| | **1,500** | **115; 6,423; 3,768; 5,308** | 6,981 | 2.3, 2.4, 2.3 | 15.8 | 16,934 |
| New | **4,500** | **18.6; 7,963; 155; 8,094** | 2,027 | 1.6, 1.6, 1.5 | 6.3 | 2,404 |

A sync usually takes 0.4 ms, and the nodes had cores to spare, so we take these misses to be the shared disk's. No run alone followed to confirm that. [Alone](other-traffic.md#carts-that-span-ranges-and-long-ones), an earlier build had held 4,500 at a p99 of 11 ms.
Carts over three stores, and the plain shop beside 1b15e70e, were not run again.

## Bulk work

`compare/bulk.py BINARY --products 4000000`, which is 16 million rows, three times in turn with 1b15e70e. The new build was 9d16ade5. The host took 103 CPU-seconds from the release's second run, which flatters the new build's medians.

| Seconds | 1b15e70e | New | Medians |
|---|---|---|--:|
| Import | 8.1, 12.6, 7.3 | 9.2, 8.7, 7.7 | +7% |
| New counts | 6.7, 8.9, 8.3 | 10.6, 11.8, 11.4 | **+37%** |
| Export | 12.8, 19.1, 17.1 | 9.0, 11.2, 10.1 | −41% |
| Backup | 1.9, 2.5, 1.9 | 1.6, 2.0, 2.0 | +5% |
| Restore | 6.7, 8.4, 7.0 | 7.8, 7.3, 6.7 | +4% |
| Rebuilding a node, 100 MiB | 5.6, 7.1, 6.7 | 5.3, 5.4, 5.9 | −19% |
| The same with a history, 290 MiB | 8.1, 7.8, 7.3 | 6.4, 5.7, 5.7 | −27% |

For new counts the nodes took 86, 98 and 92 CPU-seconds, against 58, 77 and 74. [The earlier sitting](bulk-work-in-large-ranges.md) had found +18%, and put it in merges. We did not find why this one is worse.
About five seconds of a rebuild or a restore do not depend on its size.

## The client packages

One run of `make bench-sdk` made [the manual's table](../docs/clients.md#speed), on eight cores of their own while a load ran on the others. TypeScript's reads by 64 callers went from 1.43 to 1.29, and its batch of 500 reads from 1.21 to 1.27.
When the bare library also returns exact counts, the first is 1.11, so most of that gap is the price of exact counts.
