# A node whose reads hung, while its syncs went on, kept its ranges

**How it showed.** One node's reads of its runs never returned. The 7 ranges of 20 that it led took no write for over a minute, and `larch status` listed nothing.

**Found by.** An independent review of the core.

**Cause.** A disk counted as stalled only for a write of the log or a flush. Reads were timed when they ended, so one that never did was never counted.

**Fix.** A read of a run that has been under way for two seconds makes the disk stalled too. Reads are counted in rounds, so none needs the clock.

**Test.** `TestANodeWithOneReadThatHangsIsStalledThoughOthersEnd`.

**Cost.** Two atomic additions for each read that may wait. Reads of the log, for a follower that is behind, are still not watched.

**Tried and failed.** Nothing.
