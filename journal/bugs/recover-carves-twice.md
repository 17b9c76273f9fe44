# `larch recover` gave one lost range's keys to two nodes

**How it showed.** A stale replica of a range and one of its child both had the keys of a lost grandchild. `larch recover` made a range of them on each, with the same id. Two carts each held all seven units, and one hold then vanished.

**Found by.** An independent attack on [the fix that takes keys from stale replicas](recover-overlooks-stale-parent.md), with which it came.

**Cause.** An ancestor's replica left to a child only the keys that the child's best replica had, and not those that another of its replicas was to be carved for.

**Fix.** It leaves those too. The child's replica has them as they were later.

**Test.** `TestLostKeysThatTwoStaleReplicasHaveGoToTheLaterAlone`, which failed before. On real processes one cart now gets the seven.

**Cost.** None. **Tried and failed.** Nothing.
