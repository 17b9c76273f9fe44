# Scale, on earlier builds

This was a page of the manual, and is kept whole. Where it says "today" or "this build", it means a build from before release 0.1.
[The manual](../docs/performance.md) has what holds now.

Larch has answered 1.2 million commands a second on 120 VMs, through a sale and faults, and has run as 1,008 nodes. No answer was wrong.
**The goals for latency were missed** from 48 nodes up, and 2 TB was not run. The goals are those of Larchmont, the retailer that Larch is designed for:
120 nodes, 20,000 ranges, 2 TB, and 300,000 writes and 900,000 reads a second.

**Every figure on this page is from an earlier build.** Since then Larch has come to keep its rows in files, to work in rounds and to take leaderships from slow nodes,
and its serving path has been rewritten. The large clusters have not been run again. [Performance](earlier-three-nodes.md) has later figures for three nodes, and
[the journal](earlier-figures.md) names the commit behind each figure here.

| | Goal | Measured | |
|---|---|---|---|
| 1.2 million commands a second on 120 nodes | ten minutes | kept up; none of 832 million answers wrong | met |
| Node CPU a command | 150 µs | 91 µs | met |
| p99, reads and writes | 20 ms | 21.5 and 23.6 ms | **missed** |
| Twice the rate | holds | answered, at a p99 of 131 ms | **missed** |
| A machine loses power: the slowest command | 2 s | 1.9 s | met |
| A zone is cut off: the slowest command | 2 s | 2.2 s | **missed** |
| It is healed: all replicas current | 60 s | 3.4 s | met |
| The rate that a node holds, from 12 nodes up | falls by 20% at most | 30,000 or more at 12 nodes; none of those offered at 48 | **missed** |
| 1,000 nodes and 100,000 ranges | join, balance, serve, lose and regain a tenth | all of that | met |
| Data | 2 TB | 400 million keys; but see [real density](#real-density) | **not run** |

Each figure is from one run, with TLS off. A rate *holds* if the nodes keep up with it at a p99 of 20 ms.
[The journal](the-fleet.md) also has the runs that failed.

## The machines

They were VMs with four cores, 16 GiB, and a virtual disk that syncs in about half a millisecond. Their speed differs by up to a factor of
two. The three zones are labels, with no delay between them. Two things about them set the latencies on this page:

- **Their network is a tunnel** that runs on their own cores, and under the fleet's load costs as much CPU as Larch does.
- **Their hosts take cores back** without warning. In a typical ten seconds, three of 160 machines lost more than a tenth of their time so.

In [one run](#3-12-and-48-nodes) we timed a plain TCP echo beside Larch, on the same busy machines. Its median was 2.4 ms and its p99
23 ms; Larch's commands, which need two round trips, had 7 to 9 ms and 43 to 46 ms. That points to the machines for most of the tail.
It does not show that Larch would meet its goal on better ones.

## The fleet's load

There were 120 nodes on 120 VMs, with 20,000 ranges and 400 million keys. Forty more VMs made and checked the traffic.
**We chose the machines.** Of 178, we left out the 14 that were least steady in a ten-second probe, and made the steadiest the
generators. After a pilot of 20 s, with a p99 of 25.5 ms, we dropped the four generators that had lost most time.

```sh
larch start --data DIR --zone ZONE --memory 6GiB --insecure --listen 0.0.0.0:7400 --advertise HOST:7400
larch init --addr ALL_120
common="--addr SEEDS --catalogue fleet --keys 400000000"
larch bench $common --load-only --ranges 20000 --shards 10000          # once: makes the ranges, and loads next to nothing
larch bench $common --load-only --ranges 1 --shards 16 --shard $i      # on 16 machines
traffic="$common --reuse --audit written --shards 40 --shard $i --start-at $when --json"
larch bench $traffic --rate 1200000 --warmup 10s --duration 10m > shard$i.json
larch bench --merge shard*.json
```

`larch init` took 3 s, making and spreading the ranges 35 s, and loading the keys 42 s.

![Ten minutes at 1.2 million commands a second](earlier-scale-load.svg)

| | A second | Median | p99 | p99.9 | Slowest |
|---|---|---|---|---|---|
| Reads | 900,000 | 7.5 ms | 21.5 ms | 41 ms | 514 ms |
| Writes | 300,000 | 9.0 ms | 23.6 ms | 44 ms | 504 ms |

- **CPU.** The nodes used 109 cores, 0.9 each. Measured from outside, with the tunnel and the host's work for it, the median
  of the 160 machines was 90 to 92% busy.
- **The p99 depended on who asked.** For writes it was 17 ms from the best generator, and 38 ms from the one that lost most
  time. Twenty of the forty were within 20 ms. On a node that we sampled, 99% of reads were confirmed within 6.4 ms.
- **Balance came to rest.** 67 replicas were copied in the first minute, and 12 in the other nine. Nine nodes in ten served
  8,400 to 10,300 commands a second. The one with the hottest key served 54,000, and gave away its other leaderships.
- **Memory** peaked at 4.7 GiB. `larch status` took 0.2 s.

### A sale, a power cut and a zone

The same cluster then took the same rate for three minutes, with `--profile sale --sale-period 15s`: ten times the traffic on a moving 1% of the keys.
The nodes split 73 ranges by themselves, and `larch split` split 175 more among the keys on sale. That makes 4,960 an hour.

![The sale, with a power cut and a zone cut off](earlier-scale-faults.svg)

| | Slowest command | |
|---|---|---|
| The sale alone, for 39 s | 0.28 s | The rate was kept. Balancing chased the sale, with 1,500 copies. |
| A machine unpowered and silent for 12 s | 1.90 s | |
| Its reboot | 0.14 s | All its replicas had recovered and were current within 4 s. |
| A zone of 40 machines cut off for 60 s | 2.24 s | After the elections every range was served, and no command took over 0.18 s. |
| The healing | 0.18 s | All replicas were current 3.4 s after it began. |

Over the three minutes the p99 was 32 ms for reads and 37 ms for writes. None of 274 million answers was wrong, every write
was settled, and `larch verify` found the checksums of all 61,239 replicas equal, in 14 s.

### Higher rates

These rates were offered straight afterwards, for 12 s each. No answer was wrong. None of these rates holds, and at the last two the backlog grew.

| Offered | Answered | p99 read | p99 write | Write p99 of the median generator | CPU a command |
|---|---|---|---|---|---|
| 1,500,000 | 1,491,000 | 44 ms | 47 ms | 34 ms | 87 µs |
| 1,800,000 | 1,795,000 | 36 ms | 39 ms | 33 ms | 68 µs |
| 2,100,000 | 2,091,000 | 74 ms | 79 ms | 37 ms | 59 µs |
| 2,400,000 | 2,373,000 | 125 ms | 131 ms | 35 ms | 51 µs |
| 3,000,000 | 2,548,000 | 2.9 s | 2.9 s | 44 ms | 52 µs |

The nodes used little more than a core each throughout. The worst generator was always the one that owns the hottest key, and it
never got beyond 166,000 commands a second. Whether it or that key's node was the limit, we did not find out.

## 3, 12 and 48 nodes

The three sizes ran side by side on the 112 of those machines that had lost least time, with 4, 9 and 36 generators. Each node had
500 replicas and ten million rows. Each size was offered seven rates for 12 s, straight after loading. No answer was wrong, and checksums were equal.

![The p99 of writes against the rate of a node, at four sizes](earlier-scale-rates.svg)

| Nodes | Held | A node | Kept up with | CPU a command, at 10,000 a second a node | at 20,000 | at 50,000 |
|---|---|---|---|---|---|---|
| 3 | 450,000, at 10 µs | 150,000 | 900,000, the most offered | 90 µs | | 23 µs |
| 12 | 360,000, and 600,000 but not 480,000 | 30,000 to 50,000 | 960,000, the most offered | 106 µs | 52 µs | 24 µs |
| 48 | none: 23 ms at 480,000 | | 1,920,000 | 116 µs | 55 µs | 25 µs |
| 120 | none: 24 ms at 1,200,000 | | 2,100,000 | 91 µs | 51 µs | |

So the cost of a command hardly grows with the cluster, but the tail does, and the goal is **missed**. The 48 were still moving
replicas during their first three rates.

Forty-eight nodes ran again, with 16 generators, on machines taken as they came. Two of those lost half of their
time, and the result was worse. An echo of one byte went from every generator to every node meanwhile:

| Offered, for 20 s | Echo: median | p99 | Reads: median | p99 | Writes: median | p99 |
|---|---|---|---|---|---|---|
| 120,000 | 1.5 ms | 13 ms | 3.6 ms | 21 ms | 4.4 ms | 22 ms |
| 240,000 | 1.5 ms | 17 ms | 5.5 ms | 30 ms | 6.7 ms | 32 ms |
| 480,000 | 2.4 ms | 23 ms | 7.4 ms | 43 ms | 8.9 ms | 46 ms |
| 720,000 | 3.2 ms | 25 ms | 8.9 ms | 52 ms | 10.7 ms | 56 ms |

## 1,000 nodes

There were 1,008 nodes, 42 on each of 24 eight-core VMs, with `--cores 2 --memory 640MiB` and default balancing. Three were named to `larch init`, and
the others started at once with `--join`. The commands were otherwise those above, with 100,000 ranges, ten million keys and three generators.

![Copies, connections and messages of 1,008 nodes](earlier-scale-thousand.svg)

| | |
|---|---|
| Joining; making and spreading the ranges | 10 s; 53 s |
| A node then had | 266 to 336 replicas, and 95 to 107 leaderships |
| Traffic | 50,000 commands a second for two minutes; p99 29 and 30 ms; none of 7.6 million answers wrong |
| Replicas copied in the 50 s before the kill | 24 of 300,000 |
| 104 nodes of one zone killed | The slowest command took 0.6 s. |
| Rebooted after 25 s | The slowest took 0.3 s, and all replicas were current in 7 s. Checksums were equal at the end. |
| The directory's leader (goal: under a core) | 0.55 cores in its busiest ten seconds, while ranges were made; 0.13 under traffic |
| `larch status` (goal: 2 s) | 0.5 to 1.3 s, and 1.96 s with the 104 down. In an earlier run that took 2.5 s. |

| The median node | Of 120, with 500 replicas | Of 1,008, with 300 |
|---|---|---|
| Idle CPU | 0.046 cores | 0.025 cores |
| Messages sent a second, idle | 109 | 84 |
| Connections dialled: idle; under traffic | 24; 16 to 25 | 21; 20 to 30 |

The last two are `larch_peer_messages_total` and `larch_peer_connections`. While the ranges were being made, the median node had up to
170 connections and the busiest 1,190. The VMs are oversubscribed and the traffic thin, so neither the latency nor the CPU a command (1.3 ms) says much.

## Many ranges on few machines

**Three nodes ran 20,000 ranges.** They had `--cores 4 --memory 1GiB`, shared eight cores of a busy machine,
and kept their folders in memory. Each range had one key. This is one run, and `larch verify` was clean after it.

| | Goal | Measured |
|---|---|---|
| Made by `larch split`, and each written to | 2 min | 4.2 s |
| Idle CPU of a node | 0.1 core | 0.064 to 0.070; but up to 0.21 for the first minute, while leaderships are evened out |
| Memory for each replica | 16 KB | 8.2 KB of live heap. Resident memory grew by 33 to 38 KB, since the row cache and the collector use what `--memory` allows |
| From `kill -9` until every range has answered a write | 5 s | 0.6 s. The kernel resets the connections; a machine that falls silent takes longer |
| That node started again, 5 s later | 10 s | ready in 0.6 s, and `larch status --wait` succeeded after 2.1 s |

## Real density

The most that a node has stored is 23.7 GB, in a cluster of three: 400 million stock rows and ten million values of 1,000 bytes. The goal for the fleet is 50 GB a node.
That run was before rows were packed or kept in files. It gave no wrong answer, but with far more rows than memory, **none of its highest rates held a p99 of 20 ms**.
With uniform keys it kept up with 35,000 to 90,000 commands a second, which was 0.4 to 0.7 of its rate with skewed keys.
[The journal](earlier-figures.md#more-data-than-memory) has its figures and commands.

For the present storage, see [the shop](earlier-three-nodes.md#the-shop), which has 900 million rows a node.

## Sizing

These are rules of thumb from [the shop on small VMs](shop-on-vms.md), where most rows are not in memory and callers are many, and from the runs above.
They are from before rows were kept in files, a change which [about halved](earlier-three-nodes.md#the-shop) the CPU that a command takes at a high rate. Three four-core VMs have since answered [255,000 to 290,000 commands a second](earlier-three-nodes.md#on-small-vms), though not within 20 ms.

| | |
|---|---|
| Nodes | On VMs like ours, allow 5,000 of the shop's commands a second for each four-core node if the p99 must be under 20 ms, and 8,000 for about 25 ms. A node answers up to 25,000 when overloaded, and the margin is what lets two carry a third's share. Larchmont's 120 nodes must serve 10,000 each, so **expect a p99 of 25 to 35 ms there**. That is extrapolation from three nodes. |
| Callers | Share one client in a process, and have few processes. With one client and rows in memory, three nodes held 450,000 commands a second at 10 µs each; with 48, a command costs 75 µs or more. |
| Cores | Four a node, and not shared. |
| Network | Count packets, not bytes. A client that sends a node a few hundred commands a second sends about a packet for each, and gets one back. Our VMs spent a third of their CPU on carrying packets, so real network cards should do better. |
| Memory | `--memory 4GiB` was enough for 900 million rows and 20 million holds. Leave the page cache as much as the store's size, about 8 GB for those rows. With a quarter of it, four look-ups in ten reached the disk, and short trials still held 5,300 a second a node. See [operations](../docs/operations.md#memory-and-overload) for how `--memory` is shared out. |
| Disk | A stock row takes about 7 bytes a replica, and one that has changed takes about 15 more until its range is next rewritten. A live hold, with its id, takes about 60. The log may grow to 2 GiB while a follower is away. Leave free space for compactions, and for the [reserve](earlier-faults.md#when-a-disk-is-full). |
| Ranges | About 500 replicas a node. Split before loading. |

## Not measured

- **2 TB.** The fleet has 50 GB a node. Three nodes had 24 GB each, and the large clusters 0.3 GB, all of it in memory. At the
  pace measured on those three, refilling a node of the fleet would take some 8 minutes. That is extrapolation.
- Real delay between zones, real network cards, TLS, and the Redis port at this size.
- More than a quarter of an hour of traffic on 120 nodes. Ids are kept for twenty minutes, so none was forgotten.
- 1,000 nodes on 1,000 machines, or with more than 50 commands a second for each.

## What would break next

At ten times the size, in the order in which we expect it:

1. **Slow machines**, which already set the p99. Balancing counts commands, not how long they take, so a machine at half speed
   leads its full share. One that is [much slower](earlier-faults.md#when-a-node-is-slow) now transfers its leaderships, which we have not measured at this size.
2. **Packets from clients.** A client has a stream to every node, so with 1,200 nodes nothing batches. It would need a
   tier of proxies that gather commands.
3. **One hot key.** It cannot be split. At 120 nodes it had 54,000 commands a second; ten times that is
   more than one leader has been seen to serve.
4. **Making a catalogue's ranges.** Every node publishes them to the directory's one leader, which used half a core for 100,000.
5. **The whole map everywhere.** Every node and client holds every descriptor, and `larch status` asks every node.
6. **Ranges are never merged.** A sweep that keeps a range hot for seconds splits it: loading 48 nodes added 4% to their ranges.
