# Beside carts at 60% of the held rate, only growth turned shoppers away

**Problem.** The mechanisms for [leadership](capacities.md), [chores](chores.md) and [large snapshots](large-snapshots.md) had each been built and tested alone. No fault had been timed with carts at the peak.
No answer was wrong in any run. Most of these shops were small, and [a later page](faults-at-full-size.md) has the full size.

**Wrong guesses.** We expected trouble from followers' lag at a failover, from cold buffer pools, and from 23 stores that do not divide evenly. None showed. Two survivors took 2.2 to 2.8 of their four cores, where three nodes took 2.2,
since every replica executes every write already.

## The first look

One run each of 8eb729e7, on a quiet 32-core EPYC VM. Three four-core nodes with 1.5 GiB had 276 million rows in 23 stores, at 13,500 carts a second. Faults lasted 14 s, and the calm p99 was 6 to 9 ms.

```sh
bin/larch bench --local --memory 1536MiB --profile larchmont --keys 276000000 --id-window 24h --time-scale 10 --fill none \
  --rate 13500 --warmup 12s --duration 33s --fault-for 14s --fault kill
```

| Event | Given up, of 6 million | Slowest, ms | The usual second's p99, ms | Its work took, s |
|---|--:|--:|--:|--:|
| Killed, and restarted | 0 | 72 | 10 | 6.5 |
| Power cut, and booted with `--cold` | 0 | 98 | 11 | 11.4 |
| Frozen | 0 | 762 | 10 | |
| Cut off | 0 | 1,008 | 11 | |
| Three planned reboots, with `--cold` | 0 | 51 | 9 to 13 | 7.6 to 9.2 each |
| Half of its cores: it led 5 of 25 ranges within 2 s | 0 | 52 | 20 | |
| Rebuilt | 0 | 64 | 11 | Over 33 |
| **Three nodes become six**, for 45 s | **7**, of 8 million | **2,073** | 8 | Over 45 |

A frozen or cut-off node costs one second at a p99 of 400 ms, which is the time allowed for its silence.

## Growth was the worst

Its stalls were single seconds with a p99 of 100 to 1,900 ms, with idle processors, and the slow entries had mostly waited in their queues. We found the cause by reading, and the simulator then gave the same stall of 1.04 s.

A leader sees only how much of the log a learner has. So it made the learner a voter as soon as that had the log, and gave it the range if it was itself moving out. The learner had yet to apply all that had been written
while its snapshot travelled. Raft does not let a replica stand while a change of members is unapplied, so the transfer held the range's writes for its whole second, and was then tried again.

| Option | Verdict |
|---|---|
| Followers report their applied index in each acknowledgement | Not built. It changes the fast path's messages, for something that is needed once in a move. |
| The leader first hands over to a voter that stays | Not built. When three nodes become six, often none does. |
| Wait in the joint configuration | Not built. That needs both majorities for as long. |
| **Ask the newcomers before the change of voters** | **Chosen.** The next leader warms the range meanwhile. A range in danger, or without callers, waits for nobody. |

The same blindness [left a range with a replica that had been elected while far behind](bugs/elected-far-behind.md).

The builds took turns, with two-core nodes, 60 million rows in 12 stores, and 6,000 carts a second for 45 s. The second also [sends snapshots as files](snapshots-by-files.md), which shortens the backlog itself.
We did not time the two apart on real nodes. In the simulator the wait alone takes the slowest command from 1,040 ms to under 100.

| | Before | After |
|---|---|---|
| Given up, of 3.6 million | 43, 87, 104 | 0, 0, 0 |
| Attempts that timed out | 18,719; 15,450; 14,446 | 4, 0, 0 |
| The slowest command, ms | 3,080; 3,097; 3,047 | 297, 234, 232 |
| The worst second's p99, ms | 1,114; 1,884; 1,819 | 46, 42, 23 |
| Balanced after, s | 28, 29, 21 | 4.6, 6.5, 5.7 |

**What is left.** A few commands take 220 to 330 ms in the first two seconds, and never at later transfers. No entry is slow then, so the wait is probably a client's first contact with a new node.
We blamed the 200 ms between two fetches of the topology. But skipping that gap after a fruitful fetch gave 244, 326 and 232 ms against 236, 326 and 293, and
[fetching at once for each new node](patches/look-up-new-nodes-at-once.patch) gave 317, 228 and 221. Neither was kept. Our next guess is the 100 ms between the router's probes of a node that it avoids.

## In turn with 1b15e70e

A small shop ran as three clusters side by side, and the two releases took turns three times. The last release ran by `--node-binary`, at 1,500 carts a second.

```sh
shop="bin/larch bench --local --cores 2 --memory 1GiB --profile larchmont --stores 12 --id-window 24h --time-scale 10 --fill none --warmup 5s"
$shop --keys 36000000 --rate 6750 --duration 27s --fault-for 10s --cold --fault power-cut,roll
$shop --keys 36000000 --rate 6750 --duration 15s --fault-for 7s --fault kill,freeze,cut-off
$shop --keys 12000000 --rate 6750 --duration 25s --fault-for 18s --fault half-cpu
$shop --keys 12000000 --rate 4050 --duration 20s --fault-for 8s --nodes 6 --cores 1 --fault zone-cut
```

Three two-core nodes with 1 GiB had 36 million rows, on a quiet 32-core AMD EPYC VM that ran three such clusters at once. Trials lasted 15 to 27 s, and the calm p99 was 9 to 20 ms.
Each release was offered about 60% of its own rate: 6,750 carts a second, and 1,500 for 1b15e70e. Each cell lists the runs.

| Fault | Slowest command, ms | The p99 was normal after, s | Attempts refused | 1b15e70e: slowest, ms |
|---|--:|--:|--:|--:|
| A node is killed | 81, 436 | 1, 1 | 0, 311 | 76, 195, 172 |
| It loses power | 93, 54, 55 | 1, 0, 1 | 0 | 71, 57, 237 |
| It boots, with an empty page cache | 124, 90, 152 | 1, 1, 1 | 0 | 108, 94, 94 |
| A node is frozen | 463, 477 | 1, 1 | 0 | 713, 457, 453 |
| A node is cut off from its peers | 758, 786 | 4, 1 | 2,440; 2,267 | 750, 467, 532 |
| A zone of two nodes is cut off | 504; 1,294; 733 | 1, 1, 1 | 284; 8,299; 1,370 | 469, 696, 672 |
| Three planned reboots | 74, 47, 50 | 5, 4, 4 | 0 | 87, 99, 55 |
| A node has half of its cores | 25, 55, 38 | 0, 8, 0 | 0 | 44, 58, 50 |
| Three nodes become six | 297, 234, 232 | 7, 2, 2 | 0 | Not run |
| A node is rebuilt, which took 12, 21 and 24 s | 45, 68, 42 | 4, 17, 3 | 0 | Not run |

A normal second has a p99 within 20 ms, or twice the calm one. The zone's cluster had six one-core nodes, 60% of those rates, and a calm p99 of 19 to 34 ms. It and the halved node had 12 million rows.
The last two rows had 60 and 120 million, and 6,000 carts a second for 45 s.

![The p99 of each second while three nodes become six, with and without waiting for newcomers and copying files](growth.svg)

At this size the last release gave nothing up either. So the table shows that faults cost about the same at 4.5 times the rate, and not that they have become cheaper.
The second command has only two runs of the new build: in the third, two clusters chose the same port. Its nodes were behind the proxies that a cut needs. Trials were shorter than the goal's minute.

## At full size

One run of each on a Xeon VM whose other cores were busy, with 900 million rows that 40 minutes of checkout had aged, and 4.2 million open carts. That machine had run 18,000 carts a second, so 13,500 was probably more than 60% of its limit.
It ran with `--cold`, a fill and no time scale. Each trial had 33 s, with a fault of 14 s and a calm p99 of 10 to 15 ms. Nothing was refused or given up. The roll's second reboot was the hardest: the first node was ready but still warming, so one node led 22 of 25 ranges for some seconds, at a p99 of 20 to 27 ms.

| Fault | Slowest command, ms | The usual second's p99, ms | The node was ready after |
|---|--:|--:|--:|
| A node is killed, and restarts | 90 | 11 | Over 19 s |
| It loses power, and boots | 161 | 9 | Over 19 s |
| It is frozen, and thaws | 477 | 10 | |
| Two planned reboots | 56, 96 | 11, 20 | 14 s, and over 18 |
| It has half of its cores | 43 | 14 | |
| An export, or `verify`, which did not end | 28, 38 | 10, 9 | |

The routine checksums of that cluster differed, on all three replicas. An earlier build of the unreleased format had written its folders, and the bytes of that format had since changed.
A small folder of that build differed at once in the same way. A fresh cluster after the same faults did not, nor did a folder of the last release.

## Catching up takes long

**This is what stands in the way now.** A returning node gets the log in seconds, and must then execute it beside the new writes.

| After 14 s away | Busy cores of four | Ready after |
|---|--:|--:|
| 276 million young rows | 3.3 to 3.7 | 6.5 s |
| The same, with an empty page cache | 2.9 to 3.5 | 11.4 s |
| 900 million aged rows, with an empty page cache | 2.6 to 3.2 | Over 19 s, twice |

So by proportion an absence of two minutes, or of under one in the last case, takes over 60 s to make up. We did not run one. Callers do not notice, and the range has its three copies of the log meanwhile.
The first row is bound by the cost of executing a cart. The others leave a quarter of the cores idle. We suspect that the workers of followers that are behind, one for each core, wait for the disk.

## Chores

Three four-core nodes on that Xeon had 12 million rows, at 13,500 carts a second. Each chore ran three times on one cluster, for at most 17 s. The calm p99 before each was 4 to 11 ms, and 5.2 in the median.

```sh
bin/larch bench --local --profile larchmont --keys 12000000 --id-window 24h --time-scale 10 --fill none \
  --rate 13500 --warmup 4s --duration 17s --fault-size 1000000 --fault import,export,scan,verify,backup
```

| Beside checkout | The usual second's p99, ms | It took, s |
|---|--:|--:|
| An import of a million rows | 7.2, 9.0, 7.2 | 3.1, 5.1, 4.5 |
| A backup | 8.1, 8.3, 8.4 | 3.1, 5.5, 3.5 |
| An export | 5.6, 7.4, 8.6 | Over 17 |
| A scan | 6.9, 6.6, 8.6 | Over 17 |
| `verify` | 5.2, 8.2, 7.5 | Over 17 |

Against the median, the usual second's p99 was 1.0 to 1.7 times the calm one, so the goal of 1.5 was missed in 7 runs of 15. No export, scan or `verify` ended within its 17 s, and we did not run any to its end.
At the peak a node is already near the 60% up to which chores may fill it, so they get little more than their floor. A higher figure would end them sooner, and raise that p99.
