# A restore to a moment just before a merge can leave holds late (open)

**How it shows.** Before a merge, the range with the slower clock [skips](../skipping-clocks.md) the difference, and first moves its deadlines by as much. A restore to a moment within those seconds has the moved deadlines and the old clock.
Those holds end late by the difference. None is early.

**Cause.** The history records each moved deadline, but not the skip that is under way.

**Why it is open.** The history would need a new kind of change, and the restored range would have to finish the skip.

**Test.** `TestKnownIssueARestoreIntoASkipLeavesHoldsLate` is expected to fail.
