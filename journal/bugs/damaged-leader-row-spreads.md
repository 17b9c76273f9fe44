# A row that was damaged on a busy leader became everybody's

**How it showed.** With a leader's row tampered with, 5 + 1 gave 1,000 on all three replicas. The row sum reported that, but could not repair it. It missed ids, and ranges that had just split.

**Found by.** It was a known limit of [installing saves](../installing-saves.md).

**Cause.** Busy followers took 31 saves in 32 on the leader's word.

**Fix.** Followers execute every entry, and the code that could store another replica's save is gone. So the fix does not depend on what is damaged, or on a baseline.
Saves are still shipped, and every one is compared, so that a busy leader is outvoted in seconds and not in ten minutes.
Looking up each changed row before installing would be cheaper, but misses damage that makes the leader change nothing, such as a false id.

**Cost.** What installing had gained. In that trial, followers' applying took 2.71 of a node's 12.0 CPU-seconds when executing, and 0.44 when installing.

**Test.** The scenario `diverged-leader`, which no longer needs a setting to pass, and has a case just after a split.
