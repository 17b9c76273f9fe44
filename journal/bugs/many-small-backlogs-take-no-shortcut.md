# A slow follower of many ranges took no shortcut, and held their writes back (open)

**How it showed.** On twelve VMs, a node that had lost over half of its processors stayed 270 MB behind for minutes. While a zone was cut off, the ranges that needed it waited.

**Found by.** The trials of the shop on VMs.

**Cause.** Each range could put 1 MiB in its apply queue, where no shortcut can skip it. A thousand ranges filled the node's memory for those queues first, and the node then dropped their entries.

**Tried and undone.** In [this patch](../patches/shared-apply-queues.patch), the followers of a node that is far behind [share a small part of that memory](../shortcuts.md#many-small-ranges), so their backlogs stay in the log. It mends both tests below.
An independent review then ran it on three one-core nodes with 300 ranges. One ran for 20 ms in every 120, and another was killed. Writes nearly stopped for 16 to 20 s, again and again.

| Build | Fewest writes in 4 s, after the first 12 | The follower's apply queues, MiB |
|---|--:|--:|
| 377cd68f | 88,621 | 8.5 |
| Without the patch | 70,500 | 8.4 |
| With it, twice | 282 and 32 | 21 and 22 |

A range that waits for its leader's save is exempt from the share, and queued 1 MiB of the gathered backlog at once. Without that exemption, one run of 66 s never stopped.
But nothing then slows writes to the follower's pace, and admission reads its lag from the queues, which no longer show it. A second try must measure the backlog in the log for both.

**Tests.** `TestKnownIssueAStarvedFollowerOfManyRangesHoldsWritesBack` and `TestKnownIssueANodeThatIsALittleBehindInManyRangesTakesNoShortcut` are expected to fail. `TestATinyBacklogTakesNoShortcutHoweverLongItWaits` guards a second try.
