# Earlier figures, and the builds behind them, are kept in the journal

The pages on scale, faults, imports and placement say only that a figure is from an earlier build. This entry says which, and keeps the runs that those pages no longer show.

## The builds behind the page on scale

| [Scale](earlier-scale.md) | Commit |
|---|---|
| 120 nodes: the ten minutes, the sale and faults, and the higher rates | `3ac66b5`, nine small commits before `7c40c94` |
| 3, 12 and 48 nodes, side by side | `3ac66b5` |
| 48 nodes again, beside a TCP echo | `7c40c94` |
| 1,008 nodes | `7c40c94` |
| 20,000 ranges on three nodes | `7c40c94` |

One run on `6ae6f15` was not repeated. In it **120 nodes on twelve VMs**, with 20,000 ranges, served a sale at 30,000 commands a second while ten were killed, ten frozen, and a zone of forty
killed. The slowest command took 1.8 s, none of 3.8 million answers was wrong, and `larch verify` was clean.

## More data than memory

[The shop](earlier-three-nodes.md#the-shop) has since been run with 900 million rows a node. What follows is from earlier commits, before rows were packed: three [four-core VMs](earlier-scale.md#the-machines) with `--memory 1GiB`, and 500 ranges of 400 million stock rows: 13.6 GB a node as Larch counts it, 9 GB as
CSV. To one such cluster we then added ten million random values of 1,000 bytes, which made 640 replicas and 23.7 GB a node.
Each figure is from one run, and [the journal](density.md) says what broke on the way.

| | Stock rows | Random values |
|---|---|---|
| On disk, a row | 10.5 bytes | about 1,030, for 1,011 of key and value |
| Loaded, a second | 1.0 to 1.6 million, by [import](#imports) | 18,000, by `SET` in scattered order, with a small page cache |
| Written to disk, log included | 80 to 85 bytes a row: 2.4 times the size as counted, 8 times the size on disk | 6 to 8 times their size |

| With both | |
|---|---|
| From a start after `kill -9` until `/readyz` | 0.4 to 1.6 s; once, with the stock alone, 2.6 s |
| An emptied node, until `larch status --wait` succeeds | 238 s for 14.4 GB on disk, with no traffic and one core of the receiver. Its checksums were not compared afterwards. |
| `GET` of a random value, from disk | 32,000 a second from 256 callers; p50 7 ms, p99 23 ms. From 16: p50 3.6 ms, p99 8.6 ms |

While they took the values, two nodes grew to 1.2 GiB. We could repeat that only with a node that is much slower than the others,
and such a node now stays within its budget. Its leaders still went up to 4% over theirs: see [the journal](slow-node.md).

**Commands that miss the cache.** This is checkout traffic over all 400 million keys, in trials of 10 to 12 seconds. Each
cell is the highest rate offered that the nodes kept up with, the p99 of its writes, and its CPU a command. No answer was wrong,
and `larch verify` was clean after the second row.

| The store's 4 GB are | Skewed keys | Uniform keys | Ratio |
|---|---|---|---|
| In the page cache (just before `0fae9cc`) | 200,000/s, 170 ms, 38 µs; no more was offered | 80,000/s, 66 ms, 88 µs | 0.4 |
| In the page cache (`fe77cb6`) | 150,000/s, 170 ms, 44 µs | 90,000/s, 163 ms, 87 µs | 0.6 |
| On disk (`ef2c0ce`, with the values) | 50,000/s, 130 ms, 105 µs | 35,000/s, 167 ms, 170 µs | 0.7 |

For the last row and the `GET`s, another process held 13.5 GiB, which left the page cache 1 GB; a node then made 10,000 to
15,000 disk reads a second, though we cannot say what the VM's host had cached. Measured from outside, the nodes' VMs were 84 to
95% busy when the second row's rates were exceeded, and 60 to 98% during imports.

Read these with care:

- **None of those rates holds a p99 of 20 ms.** Only one trial did: 50,000 uniform commands a second, in the first row.
- The skewed rate is low too, since a row cache of three million rows misses often even then. The ratios are to that, and
  not to [the rate with everything in memory](earlier-three-nodes.md). The steps between rates were up to a factor of two.
- The data is 13 times `--memory` as counted, but four times on disk.
- The trials are too short to show the steady cost of compacting scattered writes.

```sh
awk 'BEGIN { per = 444445; for (i = 0; i < 400000000; i++)
  printf "big/s%03d/p%08d,%d\n", i / per, i % per, rand() < 0.05 ? 0 : 20 + rand() * 200 }' > big.csv
larch import big.csv --ranges 500
common="--catalogue big --keys 400000000 --reuse --audit written --duration 12s --warmup 3s"
larch bench $common --rate 100000,150000,200000,250000
larch bench $common --rate 50000,70000,90000,110000 --profile uniform
```

## Imports

These figures are from `7c40c94`, before rows were kept in files. It imported into three nodes of four cores and 4 GiB each,
from four more cores of the same machine, whose other cores were busy.
**The nodes' folders were in memory**, so no disk or network limited them. Each figure is from one run.

| New keys | The whole command | Rows a second | While sending |
|---|---|---|---|
| 20 million, in order | 13.7 s; 15.1 s | 1,460,000; 1,330,000 | 1,970,000; 1,720,000 |
| 20 million, shuffled | 16.6 s; 16.8 s | 1,200,000; 1,190,000 | 1,840,000; 1,830,000 |
| 400 million, in order, from a pipe | 278 s | 1,440,000 | 1,860,000 |

The slowest node sets the pace, and one whose compactions fall far behind holds the import back. They go on after it has ended:
on separate VMs with disks, for about a minute. [The entry on imports](import.md) has the other runs.

```sh
awk 'BEGIN { per = 22223; for (i = 0; i < 20000000; i++)
  printf "big/s%03d/p%08d,%d\n", i / per, i % per, rand() < 0.05 ? 0 : 20 + rand() * 200 }' > sorted.csv
shuf sorted.csv > shuffled.csv
taskset -c 0-11 larch dev --dir /dev/shm/fresh --base-port 7400 --memory 4GiB --cores 4 &   # a new folder for each run
larch status --addr 127.0.0.1:7400 --wait 30s
time TMPDIR=/dev/shm taskset -c 12-15 larch import --addr 127.0.0.1:7400 shuffled.csv
```

An earlier build, run in between, took 16.5 s for 20 million rows in order and 27.3 s shuffled. On separate VMs with disks that build was slower than
on the one machine, by 6 to 14%: 1,050,000 and 690,000 rows a second, and 870,000 for 400 million. `7c40c94` was not timed there.

## Splits and a new node

One run of an earlier version on a shared machine, with data in memory: three nodes, 500 ranges, 2 million keys, 60,000 commands/s.

| Event | Result |
|---|---|
| 40 splits in ten seconds | No error. The slowest command of each second took 12 to 20 ms, once 30; without splits, 10 to 17. |
| A fourth node joins | It took on about 1.3 ranges a second, with the p99 at 6 to 12 ms. In its first second the write p99 was 32 ms and one command took 212 ms; one later second had a p99 of 75 ms, which we did not explain. |

## The builds behind the page on faults

| [Faults](earlier-faults.md) | Commit |
|---|---|
| Slow and silent nodes, 13 power losses, nodes stopped with SIGTERM, and all three nodes on new addresses | `5dba77e` |
| Nodes that were killed in turn, and two nodes on new addresses | `0b57636` |
| Surges; freezes at 225,000 a second | `4f1d1d7` |
| 297 power losses | `072f418` and `e35a764` |

On the same VMs at the same rate, the slowest command through a freeze or a cut took 0.96 to 2.8 s on `a21dd54`, and that build had not recovered 23 and 28 s after all nodes lost power.
An idle node sends no more heartbeats than it did when failover took 1.4 s.

### Power losses

| | On `072f418` | On `e35a764` |
|---|--:|--:|
| Power losses of a node | 87 | 210 |
| Those within about a second of a compaction; of a split | 60; 56 | 181; 159 |
| Those that hit a sender of snapshots; a receiver | 40; 19 | 41; 28 |
| Those that left a file which nothing named; a named file missing | not counted | 201; 0 |
| Disks that were wiped | 33 | 12 |
| Answers checked by `larch bench`; commands by `larch chaos` | 9.9 million; 1.4 million | 10.0 million; 1.2 million |
| Imports, each exported again and found equal | 228 | 183 |

The 27 rebuilds that were cut were on `072f418`. On `e35a764` a cut needed an operator [throughout a rebuild](old-disks.md#a-power-cut-during-a-rebuild).

### New addresses, on `5dba77e`

| Cluster | Two moved: latency was normal after | All moved |
|---|---|---|
| New | 2, 2 and 3 s | 3, 4 and 5 s |
| After about ten minutes of traffic | 4, **more than 14**, and 4 s | 7, 6 and 10 s |

When two restart, the third wins nearly every election. On that build it kept those leaderships for about 15 s, and they were even after 22 s. In the slow run it led every range, could not serve them all,
and was still refusing commands when the next fault came.

### Machines that reboot in turn

| Stopped by | Ranges | Commands/s | Ready after | Unanswered | Slowest command |
|---|--:|--:|--:|--:|--:|
| SIGTERM | 211 | 110,000 | 1.2 to 3.7 s | none | under 0.25 s |
| SIGKILL, on `0b57636` | 3,000 | 20,000 | 4.9 to 5.4 s | none | 0.24, 0.22 and 0.32 s |
| SIGKILL, on `5dba77e` | 3,000 | 20,000 | 2.3 to 3.1 s | 0, 83 and 0 | 0.52, 0.76 and 0.39 s |
| SIGKILL, on `a21dd54` | 3,000 | 20,000 | 1.5 to 3.6 s | 1,399, 1,902 and 3,614 | 0.77, 1.2 and 1.1 s |
| SIGKILL, on `0b57636` | 3,000 | 110,000 | 5.1 to 6.1 s | 3,124, 0 and 90 | 1.1, 0.64 and 0.61 s |
| SIGKILL, on `5dba77e` | 3,000 | 110,000 | 2.7 to 3.9 s | 15,542, 9,545 and 59,450 | 1.7, 1.5 and 4.1 s |

On `5dba77e`, most were given up in the second before a returning node was ready, and not when it was killed. A rebooted node now spreads the elections that it causes over a millisecond for each of its replicas, and so is ready about 2.5 s later.
With that, the goal of no unanswered command is met at 20,000 a second, and **still missed at 110,000** in two rounds of three. One lost its commands one to two seconds after a node had started, and the other as a node was killed.
No answer was wrong. The two builds ran on different VMs. On `5dba77e` at 110,000 a second, `larch status` ran about twice a second, and never showed a range as unavailable.

### Surges

**On `0b57636` the goal of 100 ms and no `UNKNOWN` is missed at twice and at five times the rate that the nodes keep up with.** Three two-core VMs had 20 million rows, and four eight-core ones ran 48 Go clients or 96 Redis pipelines.
Either way the nodes kept up with 130,000 commands a second for six seconds, which was the most that we tried. Each surge lasted five seconds, between spells at 90,000, and was run three times. No answer was wrong, and every write was settled in the end.

| | Offered | Answered a second, in thousands | p99 in the median second, ms | In the worst second | `UNKNOWN` attempts | Normal again |
|---|--:|---|---|---|---|---|
| The Go client | 260,000 | 203, 202, 188 | 112, 154, 137 | 163, 166, 191 | 320, 208, 191 | in the second second |
| | 650,000 | 198, 228, 114 | 403, 243, 424 | 471, 301, 461 | 0.5, 1.0 and 1.2 million | not within 5 s |
| The Redis port | 260,000 | 121, 177, 124 | 930, 823, 999 | 1,483, 1,581, 2,146 | none | not within 5 s |
| | 650,000 | 128, 88, 116 | 1,638, 1,360, 1,581 | 1,729, 1,688, 1,909 | none | not within 5 s |

Before a surge a second's p99 was mostly 50 to 90 ms through the Go client, and 75 to 350 through the Redis port. The traffic ended five seconds after each surge, so we did not see how long the slower recoveries take.
After a surge to 650,000, Go clients got only 19,000 to 103,000 answers a second, and their last writes were settled 7 to 13 s after it. The third of those runs was already in trouble before its surge, and the host took 0.6 of a core from one node.
Through the Redis port few commands were refused. They queued instead, and in each run 1.2 to 2.9 million attempts failed only at or after their deadline. In all but the first row the generators left up to 280,000 commands unsent, so the nodes were spared some of the load.

**The remaining runs are from an earlier build**, and offered a multiple of the held rate, which is far lower. One generator could not overload nodes of four cores whose rows are in memory, so we gave three VMs two cores each, 20 million rows and four clients. The cold cluster had
four cores, 100 million rows, and 1.5 GB for each node and its page cache; 61% of its look-ups missed the row cache. Each surge lasted five seconds, between spells at about 70% of the held
rate, and was run three times (`larch bench --surge`). The held rates come from trials of four to six seconds, and are low because these VMs' network takes most of the 20 ms.

| | Held | Offered | Answered a second | p99 in the median second, ms | In the worst second | `UNKNOWN` |
|---|--:|--:|---|---|---|---|
| The Go client | 50,000 | 150,000 | 145,000 to 147,000 | 48, 61, 57 | 130, 86, 167 | 0, 0, 91 |
| Cold rows | 30,000 | 60,000 | 54,000 to 60,000 | 65, 42, 71 | 92, 79, 82 | none |
| | | 90,000 | 65,000 to 74,000 | 63, 65, 65 | 87, 147, 75 | none |
| The Redis port, 96 pipelines | 15,000 | 45,000 | all | 27, 31, 33 | 31, 36, 51 | none |
| | | 150,000 | 106,000 to 114,000 | 153, 165, 161 | 365, 266, 199 | none |
| Plain gRPC | 3,000 | 15,000 | all | 31, 26, 27 | 90, 41, 38 | none |
| | | 40,000 | 34,000 to 39,000 | 145, 154, 87 | 173, 165, 175 | 26, 9, 38 |

Latency here is that of an attempt which was answered, without the caller's earlier attempts and pauses. Writes stayed a quarter of the answers. Nothing was refused before a surge.
From the second second after one, nothing was refused and the p99 was within 25 ms, but for one later second in each of two runs.

![Answers and their p99 through a surge](earlier-surge.svg)

![The same on cold rows](earlier-surge-cold.svg)

**What missed the goal** on that build: some single seconds were slower, and in one run through the Go client 91 writes ran out of time, for a reason that we did not find.
An earlier set of three runs at 160,000 had one with 2,406. At ten times their held rates or more, the Redis port and plain gRPC keep answering, but not within 100 ms. Redis replies go in order, so a refusal waits for
the answers before it; and a plain gRPC call costs nearly as much to refuse as to serve. [The journal](refusing.md) has what else was tried.
