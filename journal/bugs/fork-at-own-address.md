# A copy that was recovered at its original's address overrules nodes that have not seen the original go further

**How it showed.** A folder is copied, and `recover` is run on the copy where it has the same address and can reach nobody. Later the original is stopped, the other nodes are restarted, and the copy is started in the original's place.
The cluster's replicas are replaced by its own.

**Found by.** An independent attack on the fixes for [copies of folders](staging-folder-rewrites-production.md).

**Cause.** [Such a copy is known](recovered-copy-overrules-cluster.md) only by a process that has seen the original go further, or once a majority has recorded that. One node that believes it tells all the others.

**Why no fix is possible.** In the twin every node was lost, the operator went on from a backup, and the others have now returned. They have the same folders, have just started, and hear the same words, and they must be rebuilt.
Only the order of the reform and their last writes differs, and no message connects the two. If the original has not run since the copy was made, it is [a `recover` behind a cut](majority-behind-a-cut.md).

A node that remembers nothing could first ask others, of which some may. But in the twin it is one of a majority that was given up, and what that acknowledges while it waits for answers is lost.

**Tried.** The record of each node's progress closed the case in which the others have kept running. The replaced replicas are written to `aside/` if there is room.

**Tried and undone.** Each node saved how far it had heard its neighbours come, with the time of day, and counted that against a folder if it was later than the reform. That closed the case in which the cluster had run on for 5 s.
But an independent attack set the clocks ten minutes apart. In the twin the lost nodes then shunned the survivor and served old counts for good; the other way, the copy still won.
To stand by on such evidence fails as it did for [a survivor that has moved](moved-survivor-ignored.md).

**What to do.** Never start a folder on which `recover` was run in a cluster that did not need it.

**Test.** The scenario `known-issue-fork-at-own-address` is expected to fail. The twin is `recover-from-old-copy`.

**Closed** by [keeping two histories apart](../two-histories.md). A recovered copy has another cluster id. A recovered clone at its
original's address cannot be told from a survivor, so nodes that know nothing against it freeze. They erase nothing, and `larch
recover --cancel` thaws them. That wait stays open, and the scenario `fork-at-own-address` expects it to fail.
