# `larch init` on a machine with a new disk founded a second cluster

**How it showed.** A disk was replaced, and provisioning ran `larch init` on that machine before it had been readmitted. For some seconds it showed a stock of 50 as 0, and acknowledged 326 deliveries that were lost.

**Found by.** An independent review of operations.

**Cause.** `init` looked only at the nodes that it was given. The node's own `--join` had led to a running cluster, and nobody asked.

**Fix.** Before a node accepts a plan it asks its seeds, and refuses if one is a member of another cluster. It also refuses if they have led it to a cluster before, and one is now silent.

**Test.** `TestANodeThatWaitsToJoinFoundsNoCluster`.

**Cost.** `init` takes up to 2 s longer for each node that has a seed which gives no answer. A node whose `--join` names a stranger must be started again without it before it can found a cluster.

**What is left.** [A node none of whose seeds has answered](init-without-seeds.md).

**Tried and failed.** Nothing.
