# Lost nodes that return ignore a survivor that has a new address, and serve their old counts

**How it showed.** Two nodes of three are lost. The third is moved to a new address, and `recover` is run there, or it is moved at any time after `recover`. The two return together on their old folders, elect leaders, and take the survivor for a stray copy. Each side logs an error, and serves.

**Cause.** They know the survivor only at its old address, and believe no move that comes with [a reform which their majority never heard of](staging-folder-rewrites-production.md).

**Why no fix is possible.** In the twin, [a staging cluster is made from a copy of one folder](staging-from-one-folder.md), whose original has not run since, and is given production's `--join`. The two see the same
folder at the same new address with the same reform. To give way here is to be erased there. Of the two mistakes, this one erases nothing.
That the reform was made at the address which they know would not settle it. So it is for a staging copy on a network of its own, which must then move in order to reach production.

**Tried and failed.** Believing the move is what Larch did before, and it lost production's counts. [The record of each node's progress](recovered-copy-overrules-cluster.md) does not help:
it can show that a folder is not the latest, but here it is the latest in both twins.

**Tried and undone.** Refusing in both: a node that was shown a moved survivor which it had never heard recorded its doubt, and stood by. An independent attack then let one staging node stop a seed of production's.
That left the other without a majority, so it believed the next staging node, and 22 replicas of 22 were replaced. Nor did the doubt last through a restart, or arise unless one side's `--join` named the other.

**What to do.** Keep the survivor at its old address for as long as the lost nodes may return, or empty the lost nodes' folders before they start. One of them that returns alone does believe the survivor.

**Test.** The scenario `known-issue-moved-survivor-ignored` is expected to fail. The twin is in `forked-copy-reformed`.

**Found by.** Mending other bugs.

**Closed** by [keeping two histories apart](../two-histories.md). Lost nodes that were off cannot serve without the survivor, and any
others freeze once a seed links them to it. Scenario: `moved-survivor-is-heard`.
