# The number of replicas changes while the cluster serves

**Problem.** `init` fixed it for good, so going to five meant a new cluster and a restore.

**Design.** It is one record in the directory. Every node derives the copysets from it, and a range that is on none of them moves, as after a drain. With [joint consensus](joint-consensus.md) that needed no new step.
`status` counts the ranges whose voters differ from the setting, so no progress is stored, and a change can be reversed at any moment.

**Copysets.** Growing completes each set of three. Shrinking cuts each set of five into two of three, which together have all five nodes. Copies for each range, in the model of placement, where the least is 2 and 0:

| Nodes, in three zones | To five | To three | To five again | To three again |
|---|--:|--:|--:|--:|
| 6 | 2.00 | 0 | 2.00 | 0 |
| 18 | 2.00 | 0 | 2.22 | 0.04 |
| 120 | 2.08 | 0.09 | 2.70 | 0.07 |

We had expected the least throughout. The rest comes from sets that are dropped lest their nodes have too many neighbours. Even so, 120 nodes end with 250 sets of three, where four for each node would be 160.
So a cluster that has been to five and back has more neighbours for each node, and more triples of nodes that share a range.

**What is refused.** Too few nodes, too little disk, and zones of which one would hold three of the five, unless the cluster could lose no zone before either.
So is any change from or to one replica. Such a cluster's nodes trust their disks, so a disk from that time would later serve alone, with old counts.

**Wrong guess.** That learners should vote as soon as each has caught up. A range would then wait at four voters, two of them in one zone. Nor does a range that waits to grow count as endangered,
or it would queue beside those that have really lost a replica.

**Not measured.** What growing does to latency at the shop's size. Its copies go at the pace of a drain's.
