# Balancing without a balancer

**The problem.** Replicas, bytes, leaders and traffic must end up within 15% of a zone's mean and then stay put.
No node may loop over all ranges or hear from all nodes, so each leader decides alone, from figures that are up to
a second old, while its neighbours decide about the same nodes.

**The rule.** A range moves if that lowers the sum of squared loads by more than a friction. This needs no
cluster-wide mean and no notion of a zone's share, and with true figures it must end. All that follows is about
the figures not being true. It was measured on the model in `internal/placement/model_test.go`, where every range
starts on one copyset, as after a bulk split.

| Attempt | Result |
|---|---|
| Act on stale loads, but count one's own moves three times over, to leave room for the others | 3 and 4 nodes settled; 4 nodes took 1,037 copies. 6 and 12 nodes were still moving after 1,500 rounds. |
| Treat each decision as a proposal: the nodes concerned answer with their loads, counting what they have already promised, and the leader checks again | Every size settled; 4 nodes took 359 copies. 120 nodes, 20,000 ranges: 174,292 copies, where 58,500 would do. |
| Also: at most 1,000 copies a leader and round, as budgets impose anyway, and a copyset under 80% of its share gives nothing away | 120 nodes: 78,352 copies. |

The first attempt was the wrong guess. Some nine leaders act on each node, a round late; no fixed caution is both
quick with one of them and stable with nine. Asking costs two small messages for each node concerned, and a
receiver's consent was needed anyway.

**Where it ends**, as the furthest node from its zone's mean, in the model:

| Cluster | Replicas | Bytes | Leaders | Commands served |
|---|---|---|---|---|
| 12 nodes, 2,000 ranges | 2.6% | 1.5% | 3.6% | 6.9% |
| zones of 8, 6 and 4 nodes, 3,000 ranges | 2.1% | 1.6% | 6.0% | 6.9% |
| 120 nodes, 20,000 ranges | 4.4% | 4.6% | 3.8% | 10.2% |
| 1,000 nodes, 50,000 empty ranges | 12.2% | | 6.0% | |

**Five replicas** first had two copysets a node, to keep to eight neighbours. That left too few ways to move
load: 20% off the mean. With four it is 6%, at the price of up to 16 neighbours.

**A miss.** A node that joins 30 others to take 200 replicas causes 690 to 1,027 copies, not 200. Its share comes
from the four nodes whose copysets differ from its own by one member; they are then topped up from further away,
and between unrelated copysets a move copies two or three replicas. Making the newcomer's sets near-copies of
existing ones brought this down from 804 to 1,259. It is what few copysets cost.
