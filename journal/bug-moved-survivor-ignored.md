# Lost nodes that returned ignored a survivor that had a new address, and served their old counts

**How it showed.** Two nodes of three were lost. The third was moved to a new address, and `recover` was run there, or it was moved at any time after `recover`. The two returned together on their old folders, elected leaders, and took the survivor for a stray copy. Each side logged an error, and served.

**Found by.** Its developer, while mending other bugs. It was thought that no fix was possible.

**Cause.** They know the survivor only at its old address, and believe no move that comes with [a reform which their majority never heard of](bug-staging-folder-rewrites-production.md).
In the twin, [a staging cluster is made from a copy of one folder](bug-staging-from-one-folder.md), and is given production's `--join` when production has restarted without its original. To give way there is to be erased.

**Fix.** They neither give way nor serve. A majority records the other history as before, but *in doubt* if it has a later directory, in which a member of ours has moved that this process has never heard.
A node that is then shown that history stands by, as a copy of a running node does, and says what to do in either case. It waits until the record has been passed on, or the one that it left without a majority would believe the other side.

**Test.** The scenario `recover-moved-survivor`, whose last story is the twin, the mutant `doubt-is-ignored`, and `TestLostNodesStandByWhenTheyHearOfASurvivorThatHasMoved`.

**Cost.** The lost nodes are not rebuilt until their folders are emptied. In the twin, production's seeds stop until the copy has been stopped and they have been restarted; nothing is lost.

**What is left.** Until the survivor or one of its new nodes has reached them, which takes a few seconds if either's `--join` names the other, they are [a majority behind a cut](bug-majority-behind-a-cut.md).

**Tried and failed.** Believing the move is what Larch did before, and it lost production's counts. By reading: dates cannot settle it, since production may have been down while the copy was recovered.
