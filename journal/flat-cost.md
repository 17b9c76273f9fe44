# Does a cart cost the same in a larger cluster?

## The questions

They were written down before any machine was borrowed. On one machine, 24 nodes share 32 cores and one disk, and their packets are loopback's.

Each server has the share that it would have of the whole shop on sixty: four cores, 45 replicas of stores of 40 million rows, and 1,500 carts a second.

| Question | The answer that we expect |
|---|---|
| With a client for each store, do CPU and packets a cart grow from 6 servers to 24? | By about a tenth. A node has 15 clients at either size, but shares ranges with eight peers in place of four. |
| With clients that serve any store, one for each server? | Packets double, since each client's commands are spread over four times as many connections. |
| Without the rule? | A cart costs twice as much on 6, and more again on 24, where its lines lie on more nodes. |
| Does anything else grow? | Connections. The directory stays idle, and leaderships rest. The busiest node has 1.3 times the mean traffic. |
| Do 1.8 billion rows fit a disk of 32 GiB, and how long do they take to load? | They take 13 GB, and 15 minutes. |
| Is a dead machine rebuilt within two minutes? | No. We expect three, as before. |
| Does a zone's loss, or its return, make callers give up 1 command in 10,000? | No. |
| What gives out as the rate rises? | The busiest node's cores, at about 3,500 carts a second for each server. |

## The answer

**CPU and packets a cart did not grow, but the share of commands that were given up did.** So we did not run the whole shop. No answer was wrong, of 93 million on the six and 524 million on the 24.
[The manual](../docs/scale.md) has the costs and the events. It all took 158 core-hours, of which loading was about 80.

| We expected | We found |
|---|---|
| A tenth more CPU and packets | A seventh less in the first trials. Later ones took 1,030 µs and 7.8 packets on the six, and 1,060 to 1,110 µs and 7.5 to 8.9 packets on 23. |
| Twice the packets with unbound clients | 21% more from the servers, and 64% more from the generators |
| Twice the CPU without the rule | Under a tenth more, with 1.7 times the packets, and three to four times the median. Those stores had 100,000 rows, which flatters them. |
| Only connections grow | They did, from 12 to 35 for a node, and to 53 without the rule. So did transfers, and the tail. |
| The busiest node leads 1.3 times the mean | 1.2 at first, and then 2.1 to 2.7. See below. |
| 13 GB in 15 minutes | 12 GB in 30 |
| A rebuild in three minutes | 203 s |
| A zone's loss costs under 1 in 10,000 | 111 |
| The busiest node's cores give out at 3,500 carts a server | The six made 4,450 each, and gave up 0.8%. The 23 made 3,510 each, and gave up 9%. |

**Flat cost is weaker evidence than it looks.** A node used 1.55 cores at 1,500 carts a second, and 2.17 at 4,450, so most of a cart's cost is its share of the rounds.
A node whose host takes time away makes fewer and larger rounds, and so looks cheaper. The 24 lost more time than the six. A growth of 15% could hide in that, though a doubling could not.
The directory has no counters of its own, so its load was not measured. In the one profile of each size, no pool had a share that could be its.

## Where the time goes

Cores are the mean server's, of four, from `/proc`. "The rest" is the tunnel and the kernel's own work. A phase's times are those by which half, 90% and all had finished.

| Phase | It took | The limit, and how it was counted | Half; 90%; last | Computing | Larch's system calls | The rest | Waiting for the disk | Stolen | Idle |
|---|---|---|---|--:|--:|--:|--:|--:|--:|
| Load, 6 servers | 1,599 s | 720 s, at a quiet node's 2.5 million rows a second | Loaders: 1,507; 1,599; 1,599 | 1.66 | 0.42 | 0.57 | 0.11 | 0.30 | 0.86 |
| Load, 24 | 1,829 s | The same | 1,598; 1,797; 1,829 | 1.58 | 0.44 | 0.66 | 0.10 | 0.38 | 0.78 |
| Its tail | | | | 0.82 | 0.27 | 0.41 | 0.07 | 0.53 | 1.85 |
| The shop, 6 | 1.7 cores | 0.6, at a quiet node's 400 µs a cart | Reserves: p50 19 ms, p99 80. The floor: 8 and 20 | 1.11 | 0.62 | 0.90 | 0.09 | 0.28 | 0.88 |
| The shop, 24, with all carts open | 1.6 cores | The same | 33 and 322. The floor: 16 and 660 | 0.96 | 0.60 | 0.91 | 0.16 | 0.45 | 0.83 |
| Offered 2.6 times as much, 23 | 2.0 cores | 1.4 | 49 and 274 | 1.28 | 0.69 | 0.91 | 0.06 | 0.37 | 0.61 |
| Rebuild | 203 s | 18 s, for 10 GB to seven nodes at the 83 MB a second that one was seen to send | Replicas: 16 of 38 after 75 s, and 27 after 109. Receivers: 172; 202; 203 | 0.99 | 0.61 | 1.00 | 0.16 | 0.34 | 0.79 |
| A zone catches up | Over 75 s | About 15 s, for 35 s of writes on idle cores | Nodes: 44 s; two had not after 75 | 1.04 | 0.66 | 0.90 | 0.14 | 0.40 | 0.76 |
| Verify | Over 609 s | 130 s, if it had 3.5 cores in place of 1.06 | Stores: 110 of 360 after 177 s, and 266 after 400 | 0.71 | 0.35 | 0.40 | 0.10 | 0.46 | 1.92 |
| Its tail | | | | 0.23 | 0.15 | 0.16 | 0.04 | 0.52 | 2.94 |

In the shop a write's mean wait was 0.6 ms in its queue, 8.2 for replication and 2.0 for applying. The rest of the median, over 20 ms, was outside those stages: on the way to and from the node, and in the generator.
The generators lost 1.2 of their six cores to their hosts, and one lost 3.9. That one sent nothing for seconds at a time, and those commands count as given up.

| Why the last were last | |
|---|---|
| Load | Slower machines. Each loader has a fixed stretch, and waits for the slowest replicas of its four stores. One node lost 1.5 cores, and had none idle while the mean had 1.85. |
| Requests | Slower machines. See the next section. |
| Rebuild | Not found. No server was full, and only 4 to 7 replicas were under way. Balancing sent as many snapshots again meanwhile: 77 in all. |
| Catching up | Slower machines. One of the two was already 7,800 entries behind before the cut. |
| Verify | Waiting for others. Six nodes were working, at under 0.75 of a core. We had added 2,880 small ranges meanwhile, and 507 leaderships moved in 90 s. The first of the ranges that it left unchecked had lost its leader. |

## What stands in the way

Commands are given up because a few nodes refuse them for seconds at a time, while others have room. These are four calm or rebuilding minutes on the 24, cut into 4 s for each node.

| Cores stolen from the node | Share of the time | Its refusals a second | Share of all refusals |
|---|--:|--:|--:|
| Under 0.5 | 79% | 49 | 34% |
| 0.5 to 1 | 12% | 249 | 27% |
| Over 1 | 9% | 475 | 39% |

So the hosts go with two thirds of it. We did not explain the last third. Nor is it all the nodes' doing: over the whole run they refused 1.6 million attempts, and callers saw 9.7 million refused.
The others were refused by the clients themselves, which [hold back from a node](one-admission.md) that has lately refused or answered late, or that they cannot reach.
No server's mean idle time fell below 0.2 of a core in any trial. We would next try a client that holds back less, and a pressed node that hands over its leaderships sooner than in 10 s.

## What else we found

- **The balancer chased the load.** It moved 2,252 replicas in the first 14 minutes. With `--tune still=true`, a node went from 321,000 rows a second to 435,000, over five minutes each.
  That restart also reset the nodes' capacities. An import now moves no range.
- **Capacities only fell.** Every spell of stolen time lowered one, and it rose only after five calm minutes. After six minutes, three of the six had 250, 819 and 250 millicores, and two nodes led 78 of the 91 ranges.
  With [the mend](capacities.md#capacity-was-a-ratchet), the busiest of 23 led 1.4 to 1.6 times the mean, in place of 2.1 to 2.5. As many commands were given up: 1.8 and 2.0%.
  The ramp and the trial without the rule on 23 had that mend, and the 2,880 small ranges.
- **A slow follower's log filled its disk.** During the load it grew to 12.8 GB, against a budget of 2 GiB, and left 0.5 GB free. The node recovered by itself in four minutes.
- **Four ranges' replicas differed on the six.** Those had taken carts under one build, and were then opened by one in which the unreleased format's bytes had changed. The 24 changed build before their first cart,
  and had no difference. That cause was reproduced on one machine, and not proved here.
- **Removing a store's rule splits it slowly:** 90 stores were 413 ranges after two minutes, of the 2,900 that they would become. Setting the rules again merged them in 30 s.
  So the trials without the rule used a catalogue of their own, with eight ranges for each store.

## What we got wrong

- A generator had some products of every store, so `--bind-clients` gave a store a client on each. With `--own-stores` it has one. Unbound clients then serve a sixth of the stores, which lie on about 22 of the 24 nodes.
- The six and the 24 ran at the same time, to save time, and may have shared hosts. Some generators began their short trials over 1.5 s late.
- The floor had one trial at each size, where five pairs are due, and its nodes were stopped before some generators had ended. So no ratio to the floor is claimed.
- No store was in ordinary ranges during the events, so the sale split nothing. The machine that we destroyed was the slowest, and led nothing.

## The whole shop

It would fit on 60 such servers, and no fewer would leave a zone's room. With 15 generators it would take about 80 minutes and 400 core-hours: 35 minutes to found and load, 25 to fill and trade, and 20 for the audit, verify and a ramp.
**By extrapolation it would answer 90,000 carts a second rightly, and miss its other goals:** for commands given up, for the rebuild, and for leaderships at rest. Run it once 24 servers meet those.
