# After a recovery, a killed import undid sales

**Found by** an independent review of our fix for [late imports](bug-late-import-cannot-finish.md). The last release had it too, but only if the directory survived.

**Cause.** One id, under a block's first key, stands for all its rows. A range split within a block in doubt, and the recovery lost the left half. The rerun found no id, and set the right half again.

**Fix.** An import that finds a new lineage names its blocks in doubt, and does not send them. If the directory is new too, the ranges refuse them. Only a restore lets their deadline
last, and only in ranges that no recovery can have founded.

**Cost.** After any recovery with a new lineage, those rows must be counted again. The import learns the lineage from the feed, and goes on as before if it cannot start one.

**Test.** `TestBlocksInDoubtAreNotSentAgainAfterARecovery`.
