# Moving the deadlines for a merge stopped a range, and overran its memory

**Found** by independent reviews of carts and of the core, in four ways, on nodes of 256 MiB.

| It took | It showed | Cause |
|---|---|---|
| 250 carts of 256 long keys | 492 MiB | A step counted a cart as eight pairs, whatever its size. |
| 800,000 holds, and eight splits | No write for 11 s; 489 MiB | The skip's end came from an estimate that each split halved. One entry did all that was left by then. |
| The same holds, and a pause of 40 s | No write for 10 s; 428 MiB | The same entry. |
| 4 million holds that had been committed | No write for 29 s | Each left a pair with a future date in an older file. The scan looked every one up, and no limit counted them. |

**Fix.** From format 12 [no entry takes more than a step](../skipping-clocks.md#no-entry-takes-more-than-a-step), which is charged for all that it reads and for its bytes.
From format 11 a range with many ended holds skips and does not leap, and a merge is not proposed while either range has a skip pending.

**Still open.** An outage during a skip makes the steps late. A hold that had been moved, and falls due before they end, is late until then: some seconds with a million holds. None is early.
Until a cluster is finalized, its skips are applied as before.

**Tests.** `TestNoEntryOfASkipMovesMoreThanAStep`, `TestHoldsThatHaveEndedCountAgainstALeapAndAStep`, and `TestEveryDeadlineKeepsItsRealTimeWhileTheClockSkips` in both formats.
`TestKnownIssueAHoldThatFallsDueWhileASkipIsLateWaitsForIt` is expected to fail.
