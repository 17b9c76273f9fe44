# Open: a copy that was recovered at its original's address overrules nodes that stopped within seconds of that

**How it showed.** A folder is copied, and `recover` is run on the copy where it has the same address and can reach nobody. The original runs on for less than 5 s, the other nodes are restarted, and the copy is started in the original's place.
The cluster's replicas are replaced by its own. A node that has never been the original's neighbour believes the copy too, and one that believes it tells all the others.

**Found by.** An independent attack on the fixes for [copies of folders](bug-staging-folder-rewrites-production.md).

**Cause.** [Such a copy is known](bug-recovered-copy-overrules-cluster.md) only by a node that has heard the original go further after the reform, or once a majority has recorded that.

**Why no fix is possible.** In the twin every node was lost a moment before the reform, the operator went on from a backup, and the others have now returned. They have the same folders, have just started, and hear the same words.
If the original has not run at all since the reform, this is the twin, or [a `recover` behind a cut](bug-majority-behind-a-cut.md).

A node that has saved nothing against the folder cannot even tell that it is a backup. So to refuse in both is to refuse every node that returns after any `recover`, though each is a live replica, and is promised to catch up within 60 s.
Nor would it keep the answers right, since the copy is a cluster by itself, and serves whoever reaches it.

**Tried.** What a node has heard is now [saved, with its date](bug-restart-forgets-original.md), which closed the case in which the cluster had run on for longer. To save it before each acknowledgement would double the syncs, and still leave the clocks' error.
The replaced replicas are written to `aside/` if there is room.

**What to do.** Never start a folder on which `recover` was run in a cluster that did not need it.

**Test.** The scenario `known-issue-fork-at-own-address` is expected to fail. The twin is `recover-from-old-copy`.
