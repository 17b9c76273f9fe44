# A node leads in proportion to a capacity that is found by feedback

**The problem.** On [120 machines](whole-fleet.md#small-machines-are-found-slow-again-and-again), 150 to 250 leaderships moved each second. A node that
[its neighbours found slow](outliers.md) gave up everything. It then looked well because it was idle, and the balancer, which took all machines for equal,
handed it the same load again. A node of three that was left with half its cores led nothing at all.

## Reproducing it

We had three cores to spare, so we used the simulator. Its tasks take no time, so a queue stands in for each machine's processors: a node's answers are
delayed by 1 ms ÷ (1 − its use), up to 50 ms. As on the fleet, the process itself gets only 55% of the cores that it saturates. Twelve whole nodes have 96 ranges whose
traffic differs tenfold. One machine in four can serve 70% of an even share, and the others 160%. One seed each:

| | First minute | Second minute | Seconds that nodes were over 20 ms late | At the end |
|---|---|---|--:|---|
| Before | 362 elections: 197 transfers for slowness, 128 for balance, 8 for moves; 15 nodes found slow | 95: 50, 42 and 1; 4 found slow | 73, then 64 | One weak node idle, and one strong one overloaded |
| Capacities, first try | 210: 79 for slowness, 127 for balance | 24 | 179, then 276 | Five nodes overloaded |
| Saturation is remembered | 16, all for balance | 0 | 79, then 0 | The weak lead 74 to 89% of what they can |

**What the first try got wrong.** A node counts as late for the probes' whole window of 2.2 s, but we looked at its processors only at the end. So a node that had just been
relieved was late and not busy, which is what a faulty one looks like, and it gave up everything after all. It now counts as saturated if it was so at any time in the window.
And once several nodes were overloaded, none was three times as late as the others. A saturated node is now pressed if it is late at all and no quicker than they are.

## The design, and where it departs from the review's

An independent review proposed a weight for each node, cut by a fifth under pressure, and a bucket for transfers. We kept those, and changed this:

| Proposed | Built | Why |
|---|---|---|
| The weight begins at the node's cores | It follows the cores that the process may use, each second | Losing cores then needs no feedback, and no pressure first. |
| Cut only if neighbours without pressure have room | Only if one of them has never had to cut its own, and carries at least two thirds as much for its capacity | With the first condition alone, two nodes just beyond their limit would cut in turn, down to the floor. The second keeps a hot key from touring its replicas. Both were argued, and have tests. |
| Regain 5% a minute, to 90% of the level that failed | Hold for five minutes, and then rise by steps. A relapse doubles the hold. | A steady rise is a steady trickle of transfers. We wanted rest. |
| Stop balancing if most neighbours are pressed | Give nothing to a pressed node | Two overloaded survivors of three are a majority, and must be able to give to the node that returns. |
| A burst of a fifth of a share, so a crashed node needs eight minutes | A burst of all of a node's replicas | One return costs no wait. Only a node that keeps taking leaderships runs dry. |
| Tenfold slowness bypasses all | Slowness that load does not explain does, once | Under load, a node that is stopped 50 ms in 100 was only 3 to 8 times as late as the others, and a saturated one can be a hundred times. |

So one all-or-nothing step is left, for a node that is late whatever it leads. Any share would give its callers a p99 of 50 ms. Probation is gone: the withdrawal is itself the experiment.
If the node is still late three seconds into it, the fault is its own, and it comes back whole once that has passed. If not, or if the others cannot cope, it comes back at half, and does not withdraw again
for a while. On a crowded machine, we saw passing faults cost real nodes half their share for five minutes. So a first return rises again at once, and a node that led little, as after a restart, loses nothing.
Coming back at half also mends [the heirs without room](outliers.md#a-miss-heirs-without-room).

**Counts matter less than traffic.** With eight ranges a node, evening out their number fought evening out their traffic. The number now has a quarter of the weight once a node serves 4,000 commands a second.
The transfer that gains most goes first, where a random one did. We did not measure these two apart.

## A budget that locked the founders out

With 120 whole nodes, all came to rest within a minute, but n1 stayed at 2.25 times its limit. The budget was counted in transfers, and refilled in proportion to a node's replicas. A founder's partners
take hundreds of leaderships while they have all 960 replicas, and then owe those at the pace of a node with 24: for hours. We found that by reading, not from a trace. The budget is now counted in shares of itself.

With that, the 120 made 174 transfers in the first minute and 10 in the second, and no node stayed overloaded.

## A tail of late transfers

Those ten, and one or two with other seeds on small fleets, came long after the rest. A transfer that is just not worth making is made sooner or later, when the rates happen to be measured in its favour.
So a node that has made none for 5 s now leaves a gap of 12% alone, where it closes one down to 6% while it is at work. The 120 whole nodes then made 185 and 2. In the model, the later transfers of 1,000 nodes fell from 3 to 1, and evening out took a quarter fewer.
Twelve whole nodes still make 0 to 3 in the second minute, over eight seeds, after 12 to 21 in the first. We did not trace those. Our first tests demanded none, and passed only with some seeds.

Simulating 120 whole nodes for three minutes takes ten, most of it for probes. We estimated two hours for 1,000, and ran the real gauge, budget and balancer in a model instead, in which replicas stay put:

| Nodes | Transfers to even out | In the minute after the limits | In the next three | Left overloaded |
|--:|--:|--:|--:|--:|
| 120 | 80 | 131 | 0 | 0 |
| 1,000 | 579 | 1,167 | 1 | 0 |

## A stopping node chooses its heirs by load

Each replica used to choose its heir by its range's id, at a turn that also went by the id. With eight unequal ranges that can give one survivor most of them, just when neither has room, and on a cold buffer pool.
The rebalancer now hands them over, the busiest first, to the voter that would lead least for its capacity, once that has warmed the range. What is left after three seconds goes the old way, which needs no rebalancer.

That changed the order of the transfers, and [brought out a fault of the router's probe](bugs/slow-sync-stop-gives-unknown.md): with syncs of 300 ms, 16 seeds of 24 had a write of over 2 s, where none had had one.
**Wrong guesses:** that the heir was not abreast at the moment that it was asked, and that the node left too soon. Retrying changed nothing, and staying three times as long saved 0.3 s.

In the simulator, one of three nodes at three fifths of their limit stops without a refusal. On real processes we have only one trial, on a machine that was busy with other work: three two-core nodes, 2 million rows and
2,500 carts a second, which is well below their limit. Three planned reboots had no command refused or given up. In the trial before it, a node was left one core: it withdrew for 5 s, came back at half of that core,
and 198 of 1.3 million commands were given up. Other processes were taking its cores too, so that says little. Neither has been run on a quiet machine.

## Not tried

- Real machines, twelve real processes, and three nodes that become six under load. The queue model has no admission, so refusals as a sign of pressure were tested only in the two models.
- Moving replicas off a small node. It follows as many ranges as a large one.
- Reading a cgroup's quota. Feedback finds it.

## Capacity was a ratchet

On real virtual machines, whose hosts took 0.1 to 1.5 of four cores in spells of about 30 s, three of six equal nodes sank to 250, 819 and 250 millicores within six minutes. Two nodes then led 78 of 91 ranges,
and one refused 7,450 commands a second while nothing was being stolen any more. Each spell cost up to five steps, and began the hold of five minutes again. All our models had had weak machines that stayed weak.

| Option | Verdict |
|---|---|
| A shorter hold | Not built. Spells at random count as relapses, which double it again. |
| Rise whenever a neighbour is pressed | Not built. Beside one hot key, a weak node would rise and fall for ever. |
| Take the stolen time off the capacity | Not built. Other processes and quotas do the same harm, and are not counted as stolen. |
| **Rise while the processors are clearly less occupied than they were under pressure** | **Chosen.** It is evidence that the cause has gone. A node that is weak, or short of something else, shows none, and keeps its hold. |

In the model, four of six nodes lose most of their processors in turn. Half a minute after the last spell they led 17 to 100 where 50 is even, and now lead 35 to 65.
Twelve unequal nodes come to rest as before: 20 elections in the first minute, and none in the second.

On 23 machines, in one run, the busiest node then led 1.4 to 1.6 times the mean, against 2.1 to 2.5. **But no fewer commands were given up**: 1.9%, against 1.2 to 2.2%. Nodes refused while their hosts stole time,
though every node had idle cores. Nor did that fleet come to rest: with 2,880 idle ranges besides, it made 250 to 430 transfers in 18 s. We did not trace either.

In the first run, a fourth machine led only 4 to 7 ranges at its full capacity. We put that down to its budget, of which each return from a withdrawal takes a third, but did not confirm it there.
In the simulator, a node whose neighbours had spent their budgets stayed at 1.8 times its limit. A transfer from a pressed node now costs nothing.

## An import is no sign of anything

The first load of 90 stores on six machines caused 92 copies of stores that were being loaded, and lowered capacities nine times. On 24 machines, stopping all moves took the load from 320,000 to 440,000 rows a second a node.
So a range is not moved for balance while it takes loads, and pressure is disregarded while an import has the whole node. **Wrong guess:** that any node without callers could disregard it. A test at 66 commands a second a node showed otherwise.
