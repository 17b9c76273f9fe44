# A slow follower of many ranges took no shortcut, and held their writes back

**How it showed.** On twelve VMs, a node that had lost over half of its processors stayed 270 MB behind for minutes. While a zone was cut off, the ranges that needed it waited.

**Found by.** The trials of the shop on VMs.

**Cause.** Each range could put 1 MiB in its apply queue, where no shortcut can skip it. A thousand ranges filled the node's memory for those queues first, and the node then dropped their entries.

**Fix.** From format 12, the followers of a node that is far behind [share a small part of that memory](../shortcuts.md#many-small-ranges), so their backlogs stay in the log. It has not been run on VMs.

**Tests.** `TestAStarvedFollowerOfManyRangesHoldsNoWriteBack`, `TestANodeThatIsALittleBehindInManyRangesTakesShortcuts` and `TestATinyBacklogTakesNoShortcutHoweverLongItWaits`.
