# Ranges moved onto a node that had been removed

**How it showed.** With `--replicas 1`, `larch node remove` found a new node empty just as balancing began to fill it. The operator wiped it as told, and 7 or 8 of 60 counts were lost.

**Found by.** An independent review of moves.

**Cause.** Leaders and the node itself learned of a drain by gossip. Nothing ordered a promotion against the drain's look at the ranges.

**Fix.** Each side writes to the directory and then reads it. A leader publishes the descriptor with its learner, reads that node's record, and only then promotes.
A drain records the state, and succeeds only on a copy of the directory that has caught up since. No timer is involved, and the node need not be reachable.

**Cost.** One write and one read of the directory for each move. While the directory has no majority, learners catch up but are not promoted.

**Test.** `TestADrainSeesEveryVoterThatItsNodeWillEverGet`.
