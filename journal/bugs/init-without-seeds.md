# `larch init` on a new disk founds a second cluster, if no seed has answered

**How it shows.** A node's disk is replaced, and provisioning runs `larch init` there. Its `--join` names only itself, or all its seeds have been silent since it started. It founds a cluster of its own.
Clients that reach it find no stock, and the writes that it acknowledges never reach the first cluster.

**Found by.** An independent attack on [the fix for seeds that answer](init-on-a-new-disk.md).

**Cause.** The folder is empty, and its seeds say nothing against the operator's word.

**Why it is open.** With silent seeds, the twin is a new cluster's first node, whose others are yet to be started. With no seeds, the first cluster's nodes do dial it.
But so they do in the twin in which a dead node's address has passed to a new cluster, and `init` is promised to work there. The node has the same folder and flags in both, and hears the same words.

**Tried.** The fix above. To refuse while a stranger dials was not built: it would refuse the second twin, and anybody could dial, since a node that has not joined checks no peer's certificate.

**What to do.** Give every node `--cluster-id` once the cluster is initialized. Such a node refuses `init`.

**Test.** `TestANewDiskWithoutSeedsFoundsNoSecondCluster` is expected to fail.

**Closed** by [keeping two histories apart](../two-histories.md). `init` must hear every seed, and refuses fewer than three nodes
unless `--replicas` is given. The test now passes.
