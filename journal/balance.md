# Each leader balances its own ranges, and asks the nodes concerned first

**The problem.** Replicas, bytes, leaders and traffic must end up within 15% of a zone's mean and then stay put.
No node may loop over all ranges or hear from all nodes, so each leader decides alone, from figures that are up to
a second old, while its neighbours decide about the same nodes.

**The rule.** A range moves if that lowers the sum of squared loads by more than a friction. This needs no
cluster-wide mean and no notion of a zone's share, and with true figures it must end. All that follows is about
the figures not being true. It was measured on the model in `internal/cluster/placement/model_test.go`, where every range
starts on one copyset, as after a bulk split.

| Attempt | Result |
|---|---|
| Act on stale loads, but count one's own moves three times over, to leave room for the others | 3 and 4 nodes settled; 4 nodes took 1,037 copies. 6 and 12 nodes were still moving after 1,500 rounds. |
| Treat each decision as a proposal: the nodes concerned answer with their loads, counting what they have already promised, and the leader checks again | Every size settled; 4 nodes took 359 copies. 120 nodes, 20,000 ranges: 174,292 copies, where 58,500 would do. |
| Also: at most 1,000 copies a leader and round, as budgets impose anyway, and a copyset under 80% of its share gives nothing away | 120 nodes: 78,352 copies. |

The first attempt was the wrong guess. Some nine leaders act on each node, a round late; no fixed caution is both
quick with one of them and stable with nine. Asking costs two small messages for each node concerned, and a
receiver's consent was needed anyway.

**Where it ends**, as the furthest node from its zone's mean, in the model (the friction on rates has been lowered
since, which took the last column at 120 nodes to 6.4%):

| Cluster | Replicas | Bytes | Leaders | Commands served |
|---|---|---|---|---|
| 12 nodes, 2,000 ranges | 2.6% | 1.5% | 3.6% | 6.9% |
| zones of 8, 6 and 4 nodes, 3,000 ranges | 2.1% | 1.6% | 6.0% | 6.9% |
| 120 nodes, 20,000 ranges | 4.4% | 4.6% | 3.8% | 10.2% |
| 1,000 nodes, 50,000 empty ranges | 12.2% | | 6.0% | |

**Five replicas** first had two copysets a node, to keep to eight neighbours. That left too few ways to move
load: 20% off the mean. With four it is 6%, at the price of up to 16 neighbours.

**A miss.** A node that joins 30 others to take 200 replicas causes 623 to 938 copies, not 200. Its share comes
from the four nodes whose copysets differ from its own by one member; they are then topped up from further away,
and between unrelated copysets a move copies two or three replicas. Making the newcomer's sets near-copies of
existing ones helped; it had been 804 to 1,259. It has since been [brought down](coming-to-rest.md#a-node-that-joins).

## On real processes

All on one machine that was busy with other work, so the times are upper bounds and no latency is quoted.

| Run | Result |
|---|---|
| 12 nodes, 2,000 fresh ranges, first version | Even after 35 s and 8,747 copies. One refusal dropped all of a round's plans for that receiver, and one leader did all the sending. |
| The same, leaders spread first, and plans kept for 100 ms later | Even after 7 s and 4,363 copies: replicas 481 to 520, leaders 163 to 170. Then nothing moved. |
| 36 nodes, 6,000 fresh ranges | Not even after 48 s and 17,822 copies: three nodes had to send them all. |
| The same, `larch split` pausing at six ranges a node | Even after 17 s and 3,419 copies: replicas 489 to 513, leaders 158 to 173. |
| 12 nodes, 600 ranges, 20,000 commands a second, Zipf 0.99 | Eleven nodes within 15% of the mean rate, and one 36% over it; the hottest key alone is nearly a node's share. A few transfers a minute went on. |
| 120 nodes and 20,000 ranges on 18 shared cores | Replicas 486 to 526 after 71 s. But the nodes were so starved that they kept losing touch; 25 splits were unfinished and one node led nothing. This proves little either way. |

On 14 saturated cores the last run collapsed, with moves going on while liveness flapped. Since then balancing
pauses for 3 s whenever several neighbours fail or return at once. That is a precaution, and was not measured alone.

**The heir has to be told.** A leader that leaves a range hands it to a newcomer, which removes it. At first the
heir worked out the move from the descriptor. Where two copysets fit, it dropped the more loaded node, and that was
never the old leader, whose load already counted the range as gone. The move turned into another one, and its
promises hung on for seconds. Now the old leader says what is left to do.

**Moves stalled their ranges** for 0.2 to 1 s. In the simulator, with slow workers, a new replica that already
had the entries fetched for it gave an answer that did not advance its match, and was then sent nothing for a
second. With that mended the slowest command during three drains took 29 ms of simulated time.
