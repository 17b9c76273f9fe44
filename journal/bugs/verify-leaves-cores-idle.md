# `verify` left most cores idle, and an export at the peak outlasted the history

**Found by** runs at full size. [On 24 VMs](../flat-cost.md), `verify` had not ended after ten minutes without traffic, with half of the cores idle. [At the peak](../faults-at-full-size.md), an export of 900 million rows would have taken an hour, which is the default history.

**Causes.**

1. Each leader was asked for one batch at a time, and a store is a batch by itself. One range takes one core, and a batch ends with its slowest replica.
2. A node ran checksums on at most half of its cores, even without callers.
3. A scan had the same sixteenth of a node as a backup. But a backup reads all nodes at once, and a scan one at a time.

**Fix.** A leader has four requests at once, with the largest ranges first, and no more ranges in all than before. A node without callers runs a job on every core. A scan's floor is an eighth.

The builds took turns three times, on one node with 80 million rows in eight stores, on a busy shared machine. Times are in seconds.

| | Before | After |
|---|---|---|
| `verify`, idle, on four cores | 9.0, 8.3, 9.7 | 2.2, 2.1, 5.2 |
| An export of 40 million rows, on two cores beside 9,000 carts a second | 199, 154, 205 | 128, 126, 134 |
| The usual p99 of writes meanwhile, ms | 28, 26, 36 | 20, 29, 21 |
| `verify` beside those carts | 48, 86, 55 | 56, 45, 27 |
| A backup beside them | 27, 29, 22 | 11, 9, 23 |

Each ran to its end, and the exports had all their rows. The newer build also had other changes, among them to admission, and the calm p99 varied from 9 to 76 ms. So only the first two rows show a gain.

**What else was tried.** These are single trials of 15 s on those two cores, where a quarter is as much time as an eighth of four.

| A scan's floor | Rows in a page | Rows a second |
|---|--:|--:|
| A sixteenth | 2,500 | 265,000 |
| A quarter | 2,500 | 678,000 |
| The whole node | 2,500 | 618,000 |
| A quarter | 10,000 | 892,000 and 1,039,000 |

So beyond that floor an export is bound by its round trips, one for each page. We kept the short pages, since a range's writes wait while one is read, and the trials were too noisy to say what long ones cost.

**What remains.** None of the three has been run to its end with 900 million rows at the peak. By these figures that export takes 25 to 35 minutes. The whole shop's would take most of a day, since one process reads one range at a time.

**Two slow things that we left.**

- Dropping a rule splits stores slowly, since each halving first reads the whole range to find its middle, one range at a time on each node. Five halvings of 15 stores are 3 billion rows, or five minutes. The runs' indexes could give the middle of a range that is far too large without reading it. That was not built.
- [A following backup's lag](backup-of-many-ranges-crawls.md) during a base of 20,000 ranges, and [the listing of a busy store's sales](former-member-forgets-embedded-sale.md) before a split, are the prices of other fixes. The whole shop's run meets neither.

**Tests.** `TestVerifyHasALeaderCompareSeveralRangesAtOnceAndTheLargestFirst`, `TestJobsRunAFewAtATimeAndAllEnd` and `TestAtThePeakAnExportOfANodesRowsTakesUnderHalfOfTheHistory`.
