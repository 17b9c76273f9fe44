# Where the time goes in 40 minutes of checkout

**Problem.** Every figure for carts was from a trial of 20 s. Before choosing what to speed up, we ran the whole job, and measured what the nodes and the commands were doing.

## Method

Three nodes had four cores and `--memory 4GiB` each, with 900 million rows, on a 32-core Intel Xeon VM at 2.1 GHz with 128 GiB and one disk. The generator had ten cores.
A bare round trip took 0.03 ms, and a bare sync 0.07 to 0.5. That is three nodes of the shop's 120, and the most that one machine's disk holds.

```sh
shop="larch bench --local --dir shop --ledger shop.ledger --profile larchmont --keys 900000000"
$shop --load-only
$shop --reuse --rate RATE --warmup 25m --duration 15m --timeline timeline.csv --json
larch config set history 10m --addr NODE   # as that begins; 5m in the second run
```

Two things differ from the shop's definition. **The history was 10 or 5 minutes, and not 60**, since the disk had 80 GB. The nodes then also had to trim it.
And **the machine was not quiet** in the first run: its other ten cores were compiling and testing. In the second they ran tests, with their data in memory, through the warm-up and the next three minutes.

Every 30 s we read `/proc/stat` for each node's cores, `/proc/diskstats`, and each node's `/metrics` and `/debug/slow`. All nodes were profiled for 15 s at minutes 4, 14, 23, 32 and 38.

## The first run: 8eb729e7, at 18,000 carts a second

**It did not hold, because [carts expired late](bugs/surveys-outlast-their-lead.md).** All else did. None of 674 million answers was wrong, and no command was refused or sent twice.
Unless a row says otherwise, it is of the last 15 minutes.

| | Measured | The limit, and how it was counted |
|---|---|---|
| **The whole job** | 43.2 million carts in 2,400 s, for 17,000 core-seconds | 7,800 core-seconds, at 60 µs a cart and replica; see below. Three busy cores a node would then make 50,000 a second. |
| **CPU for a cart and replica** | 134 µs. It rose from 121 in the first five minutes to 135 once carts expired, and then stayed. | 60 |
| **A read: the typical one; the slowest 1%** | 4.5; 7.9 ms | 0.06 ms, for two round trips |
| **A reserve** | 5.1; 11.8 ms | 0.13 to 0.6 ms, for those and a sync |
| **A commit** | 5.7; 11.9 ms | The same |
| **The 900 seconds, by their p99 of writes: half; 90%; the worst** | 9.6; 13.0; 145 ms. Thirteen were above 20. | |
| **A node's cores: computing** | 48 to 49% | |
| **In the kernel: sockets, files and interrupts** | 13 to 14% | |
| **Idle, with a write or a sync under way** | 8%. The disk took 214 MB and 3,000 flushes a second, and was busy for 48% of the time. Under 0.01% of look-ups read it. | |
| **Idle, waiting for callers or the next round** | 29 to 31% | |
| **Taken by the VM's host** | 0.7% | |
| **The least and the most busy node** | 2.38 and 2.43 cores, though one led 15% fewer commands. Every replica does most of a write's work. | |
| **Loading the rows: half; 90%; the last node** | All at 367 s, since each has every row | Not counted |

| CPU, from the last three profiles | µs | Limit | Which assumes |
|---|--:|--:|---|
| Look-ups, for reads too | 28 | 15 | Open carts and hot rows in tables, and 4.6 pages read at 1.8 µs |
| Executing | 26 | 13 | What the prototype took, without the history |
| Merges | 22 | 7 | Rows and ids are written three times, and open carts never |
| Saves | 11 | 5 | 11 pairs and 1.9 KB |
| Sockets | 10 | | |
| Surveys of open carts; routine checksums | 5; 5 | | |
| The log | 4 | | |
| Calls, Raft and scheduling, by subtraction | 25 | 20, with the three rows above | What they took at saturation |
| **All** | **136** | **60** | An independent review's estimate, from the prices of a cache miss, a cached read and a kilobyte written, on a faster processor |

**A typical write mostly waits, by design.** The generator gathers it for 0.5 ms. Its entry then spends 0.03 ms in the leader's queue, 0.9 being replicated, of which 0.4 is the sync, and 0.65 being applied.
The other 3 ms, by subtraction, go on waiting for [rounds](rounds.md) and for the client's next packet. That is what keeps sockets at 10 µs.

**Why the last were last.** Of the 429 entries that took over 20 ms, 279 had waited longest for replication, 102 for their queue, and 48 for applying. They fell in 15 of the 900 seconds.
The worst was a sync of 150 ms on all three nodes at once. Of the whole run's 93 such syncs, 71 came [while the kernel wrote back other programs' files](stalls.md).
No node was slower than another, and no leadership moved.

**So the nodes are busy, and must be given less to do.** A cart costs 2.3 times the limit. The tail is not what bounds the rate.

## What we tried on executing

Its profile is flat: no function has over 4% of it.

| Change | Gain | Kept |
|---|---|---|
| A quicker test for a hold in a cart's name, a short path for numbers of one byte, and [fewer copies of a key's visit](patches/fewer-copies-of-a-visit.patch) | 3% of executing together, which is under 1% of a node, in one pair of runs of `BenchmarkApply/carts` | The first two |

## The second run: 8b157b5b, at 25,000 carts a second

**It held.** None of 929 million answers was wrong, no command was refused or sent twice, and no cart expired late. The ledger was in memory.
This build has [cheaper surveys](bugs/surveys-outlast-their-lead.md), [shorter rows and tables of recent keys](recent-keys.md), and [a tighter history](history-is-mostly-names.md). Those pages have each change's own gain.
The two runs did not alternate, and a higher rate and quieter neighbours also make a cart cheaper.

| | Measured | The limit, counted as above |
|---|---|---|
| **The whole job** | 60.0 million carts in 2,400 s, for 17,800 core-seconds | 10,800 core-seconds |
| **CPU for a cart and replica** | 103 µs, from 94 in the first five minutes | 60 |
| **A read: the typical one; the slowest 1%** | 5.3; 8.6 ms | 0.06 ms |
| **A reserve** | 5.8; 13.9 ms | 0.15 to 0.6 ms |
| **A commit** | 6.2; 14.1 ms | The same |
| **The 900 seconds, by their p99 of writes: half; 90%; the worst** | 10.1; 15.0; 32.6 ms. Twenty-two were above 20. | |
| **A node's cores: computing** | 52 to 53% | |
| **In the kernel: sockets, files and interrupts** | 12 to 14% | |
| **Idle, with a write or a sync under way** | 8%. The disk took 218 MB and 2,800 flushes a second, and was busy for 52% of the time. | |
| **Idle, waiting for callers or the next round** | 24 to 26% | |
| **Taken by the VM's host** | 1.0% | |
| **The least and the most busy node** | 2.57 and 2.60 cores | |

| CPU µs, from the last three profiles | First run | Second | Limit |
|---|--:|--:|--:|
| Look-ups, for reads too | 31 | 24 | 15 |
| Executing | 23 | 21 | 13 |
| Merges | 22 | 14 | 7 |
| Saves | 11 | 9 | 5 |
| Sockets | 12 | 8 | |
| Surveys; routine checksums | 5; 6 | 3; 1 | |
| The log | 4 | 3 | |
| Calls, Raft and scheduling | 22 | 16 | 20, with the three rows above |
| **All** | **136** | **99** | **60** |

Here each sample of both runs is put under the first of those jobs that is on its stack, so a look-up within an execution counts as a look-up.

**Why the last were last.** Of the 503 entries that took over 20 ms, 322 had waited longest for replication, 125 for their queue, and 56 for applying. The slowest took 36 ms.
Only four syncs took over 20 ms, so this time the tail is not the disk's. We suspect brief shortages of a node's four cores, and did not trace them. No node was slower than another, and no leadership moved.

**Higher rates.** On that store afterwards, with its carts opened anew, each had one trial of 60 s, with no closing audit. 30,000 held, with p99s of 9.5 ms for reads and 15.3 for commits, at 95 µs a cart and replica.
33,750 missed, with 14.1 and 21.2, at 89 µs. Neither had a command refused. A minute is too short to meet the worst moments of a long run.

## The third run: 9d16ade5, at 30,000 carts a second

**It held.** None of 1,109 million answers was wrong, and no cart expired late. [The manual](../docs/performance.md#forty-minutes) has a plot. The way of a cart is nearly that of the second run, and a higher rate makes it cheaper.

The other ten cores were compiling and testing through the warm-up, at a load of about 100. In its thirteenth minute the p99 of writes was 53 to 100 ms for 40 s, 4,884 attempts were refused, and 2 commands were given up. We did not trace that.
In the last 15 minutes the machine was quiet, and nothing was refused or sent twice.

| | Measured | The limit, counted as above |
|---|---|---|
| **CPU for a cart and replica** | 95 µs | 60 |
| **A read: the typical one; the slowest 1%** | 5.9; 10.7 ms | 0.06 ms |
| **A reserve** | 6.4; 15.9 ms | 0.13 to 0.5 ms |
| **A commit** | 6.5; 15.9 ms | The same |
| **The 900 seconds, by their p99 of writes: half; 90%; the worst** | 11.0; 16.5; 72 ms. Fifty-one were above 20. | |
| **A node's cores: computing** | 60% | |
| **In the kernel: sockets, files and interrupts** | 12 to 13% | |
| **Idle, with a write or a sync under way** | 7%. The disk took 256 MB and 2,700 flushes a second, and was busy for 43% of the time. | |
| **Idle, waiting for callers or the next round** | 19 to 20% | |
| **Taken by the VM's host** | 0.2% | |
| **The least and the most busy node** | 2.82 and 2.85 cores | |
| **CPU µs, from the last three profiles** | Look-ups 25, executing 20, merges 18, saves 9, sockets 7, the log 2, checksums 1, and the rest 15 | 15, 13, 7, 5, and 20 for all else |

**Why the last were last.** Of the 3,635 entries that took over 20 ms, 2,303 had waited longest for replication, 462 for their queue, and 870 for applying. Three quarters of them fell in two spells, of one second and of five.
Only nine syncs took over 20 ms. No leadership moved.

## The fourth run: 2cdbc8b4, at 32,000 carts a second

**It did not hold.** The p99 was 18 ms for reads and 27 for writes. None of 1,177 million answers was wrong. We chose a higher rate over a repeat, so this build has had no long run at 30,000.

In the last 15 minutes the machine was quiet, and its host took 0.2%. A cart cost a replica 98 µs, and the nodes used 3.15 cores each. The usual second's p99 of writes was 13.4 ms, but 220 seconds of the 900 were above 20.
Nothing was refused or sent twice. Ten times as many look-ups reached the disk as in the third run, about 65 a second on each node.

**The warm-up shows how little slack that rate leaves.** Between its minutes 9 and 12 the host took 12 to 20% of the nodes' cores in four half-minutes. For the worst 30 s the cluster made 22,000 to 28,000 carts a second, the p99 of writes rose to 6 s, and
callers, who make three attempts, gave up 3.9 million commands in all. It was normal again half a minute later.

A first start was stopped after a minute, since tests were still running on the generator's cores, and 295,000 commands had been given up. Its audit found nothing wrong, and the run went on from that store.

## What stands in the way

A cart now costs 1.6 times the limit. No one thing makes up the rest.

| | The measurement that shows it |
|---|---|
| The p99 reaches 20 ms while a fifth of the cores are idle | On 20 million rows, trials [miss at 3.2 to 3.4 busy cores](other-traffic.md) of four. At full size, 2.85 held and 3.15 missed. |
| Look-ups read pages from files | 18% miss the buffer pool, since 900 million rows do not fit 4 GiB. |
| Executing has no hot spot | No function has over 4% of it, and [profile-guided optimisation](other-traffic.md#profile-guided-optimisation-showed-no-gain) showed no gain. |
| Every replica does nearly all of a write's work | The node that led 7 ranges was as busy as those that led 9. That is by design, since trusting the leader lost data. |
| On shared VMs, the tail is the slowest machine's | [Nodes refuse while their hosts take time away](flat-cost.md#what-stands-in-the-way), and others have room. |
