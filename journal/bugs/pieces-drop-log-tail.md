# `larch recover` dropped an acknowledged write that the survivor had in its log

**How it showed.** A delivery was a quiet range's last write, 7 s before the node was killed. The node missed some splits, and was all that was left of their keys.
`recover` made pieces of those, and their counts read 0. The plan gave the index up to which they kept the log, but no operator could tell what that meant.

**Found by.** An independent review of the operator's tools.

**Cause.** The commit index is saved lazily, so after a restart a replica does not know that its last entries were committed. A reformed range takes over the log, and commits them.
A piece begins with no log, and had only what was applied.

**Fix.** If a reform or a carving makes pieces, the rest of the log is applied first, in memory, and saved in the one batch that ends the old replica. A crash leaves all of it or none.
A split or a change of members there is not carried out, but a write that comes after a split is still refused if its key had gone. A reform without pieces is as it was.

**Test.** The scenario `recover-keeps-tail-in-pieces`, and `TestPiecesHaveTheWritesThatTheRestOfTheLogTook`.

**Cost.** A piece may also have a write that was never acknowledged, as a reformed range always could.

**Tried and failed.** By reading: to save the commit index sooner costs a sync for each quiet write, and misses a replica that died before it was told.
To apply the rest to the pieces after their batch would lose it in a crash between the two.
