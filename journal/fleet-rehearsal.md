# Rehearsing the fleet on twelve machines

> Figures and changes after `d5ea168d` on this page are of code that did not land: see [the patch](patches/unlanded-speed-work.patch).

## The questions

They were written down before the machines were borrowed. One machine cannot answer them, since its packets are
loopback's, its disks cannot lose power, and 120 nodes saturate its cores while they make their ranges.

1. What does a command cost with real packets, TLS, eight peers, and two nodes on four cores? Would longer rounds help?
2. Do two nodes of 900 million rows fit on one disk, how fast do they load, and how soon is a dead one rebuilt?
3. Is any answer wrong after real losses of power?
4. What do 2 ms between zones cost?
5. So how few machines does the whole of Larchmont need, and for how long?

Nine four-core VMs were the servers, and three of eight cores the generators. It all took 44 core-hours. Every figure is from one short trial, with
48 clients and a time scale of 20. The tables are [at the end](#the-figures).

## The network sets the limit

These VMs' packets go through a tunnel on their own cores. At 180,000 commands a second, a machine with two nodes took in 60,000 packets a second and sent as many.
Larch used 1.7 cores, and the rest of the machine 1.3. At three times the rate Larch used 1.8, since batches grew. The floor, which has no store, was no quicker at 180,000. With one node a machine, at 270,000, its p99 was under half of ours.
The bare round trip was 2 to 3 ms, so we added none between zones, and cannot say what it costs by itself.

| Period, forced | A machine's packets in, at 180,000/s | One generator's p99 of writes there, ms | The same at 360,000/s |
|---|--:|--:|--:|
| 3 ms | 64,000 | 90, 119 | 188 to 220, in the trial before |
| 6 ms | 52,000 | 110, 89 | 214, 225 |
| 12 ms | 44,000 | 86, 78 | 176, 205 |
| 24 ms | | | 129, 143 |

**Wrong guess.** That a rung of 6 ms would halve the packets. At 200 commands a second for each client and node, most messages have one command at either period.
Between nodes a round costs three frames each way on a link: the entries with the term checks, the checks' answers, and the acknowledgement of the sync. Probes add 650 frames a second a node.
We added no rung, since it would cost latency on a real network for little gain on this one. With 12 clients in place of 48 the p99 fell from 77 to 62 ms, on one node fewer.

We left the copysets alone. Fewer peers would save frames, but a rebuild needs more receivers, as below.

## Loading

| | Rows a second, on nine machines |
|---|--:|
| Three loaders, each writing to four ranges at a time | 2.1 million; two nodes were idle |
| Nine | 3.5 million |
| Nine, with the history off | 3.8 million |

**Wrong guess.** That this was a first load. A loader asks for one only if it finds the cluster empty, and making the ranges had loaded a few rows. Half way, events had taken 4 GB of each node.
The script now turns the history off for the load. The load is bound by CPU: every replica executes it row by row, through the memtable.
Writing a block of new rows straight to a run is the next thing to try, since the load will be almost half of the full run.

## Losing power

Eighteen nodes with 30 million rows each took 180,000 commands a second through a sale, one machine's loss of power, a zone cut off for 20 s, and then a loss of power on all nine.
Unsynced writes and the machines' marks were lost. None of 27 million answers was wrong, and all checksums were equal. 61,000 holds were seen to expire late, as faults allow.

It was not smooth, since that rate left these machines nothing to spare. Callers gave up 3.9 million commands, most of them in the 14 s for which nothing was answered after all lost power.
Cutting the zone off put the p99 of writes at 3 to 4 s for some seconds, **and healing it did as much harm again**. We did not find out why.

## A rebuild

A node with 5.8 GiB in 517 replicas was killed under 90,000 commands a second, and removed. That took 136 s, against a goal of 120.
Its zone had only two other nodes, and the copysets gave one of them 390 of the replicas. A zone of forty should share them among four or more, which we have not seen.

## 120 nodes

| Attempt | Result |
|---|---|
| On three machines, splitting into 20,000 ranges at once | Overloaded, and not done after 140 s |
| On twelve, in four steps with pauses | Done in 82 s, and in 79 s the second time |
| 120 loaders at once, with the same seeds | The load failed on 11 machines. We offered traffic without having looked, and 110,845 answers disagreed with the ledger. Those that it listed were all as for rows never loaded. |
| The same again, on machines borrowed to learn why | 44 loaders never connected. All had fetched the map of ranges from the first seed, and timed out. |
| With different seeds | Two timed out, and the rest were not done in 70 s. Each asks every node for its status, several times. |
| With different seeds, four a second | All ended, in 74 s. Twelve loaders had already loaded every row by then. None of 286,000 answers was wrong. |

The same would happen to real clients that all start together with one list of seeds. The client does not yet spread that fetch over the nodes.

## The figures

The servers were nine AMD EPYC VMs with four cores and 16 GiB, in three zones, with TLS and tokens. Each node had `--memory 4GiB` and 500 replicas.
The traffic was [the shop's](../docs/performance.md), from 48 clients at a time scale of 20. Each figure is from one trial of 15 or 30 s, run by
[`compare/fleet.sh`](../compare/fleet.sh), and no answer in these trials was wrong.

Their network is a tunnel that takes over a core of each machine, with a round trip of 2 to 3 ms. No rate held a p99 of 20 ms there, even for
[the floor](../compare/README.md), which sends a store's packets and keeps no data.

| Nodes | Offered/s | Answered in the end | p99 of writes, ms | The floor's | CPU µs a command |
|---|--:|--:|--:|--:|--:|
| 9, with 900 million rows each | 90,000 | all | 54 | 73 to 92 | 135 |
| | 270,000 | all | 77 | 26 to 38 | 49 |
| | 450,000 | 98% | 158 | | 34 |
| | 630,000 | 96% | 197 | | 29 |
| 18, with 30 million rows each | 180,000 | all | 116 | 90 to 139 | 80 |
| | 360,000 | 97% | 522 | | 47 |
| | 540,000 | 88% | 696 | | 38 |

| With 900 million rows a node | |
|---|---|
| Loading them | 12.4 minutes, or 400,000 rows a second for each machine |
| On disk | 5.5 GiB a node; its log reached 3.6 GB during the load |
| Rebuilding a dead node on two others, under traffic | 136 s |
| `larch verify` | 85 s |

| With 120 nodes and 20,000 nearly empty ranges | |
|---|---|
| Founding the cluster and making the ranges, on twelve VMs | 82 s |
| `larch status`; `larch verify` | 0.3 s; 7 s |
| An idle node, with all on one machine | 0.02 of a core, 22 connections, 100 messages a second |

An idle node with 20,000 replicas takes 0.07 of a core.
Three two-core nodes answered 10,000 commands a second from 10,000 Redis connections, at a p99 of 21 ms from cold caches.

## Afterwards

[The full run](whole-fleet.md) mended the client's fetch and explained the slow heal. It also showed that two full nodes are too many for one of these machines,
and that the packet counts above include the tunnel's own.
