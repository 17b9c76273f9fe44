# One range can delay others (open)

**Found by.** [A review of the hot path](../review-of-the-hot-path.md).

| How it shows | Cause | Why it stays |
|---|---|---|
| An expiry's cold page, or a load's scan, holds up other ranges' writes. | Ranges share apply workers, and [a few look-ups](../the-fortieth-minute.md#look-ups) cannot be made ahead. | An entry would have to be suspended in mid-apply. The wait is for some reads of the disk. |
| A range without a majority holds up a pipeline, a cursor or a backup. | Redis replies in order, and a cursor or a backup must be whole. | To pass over that range would answer wrongly. |

**Mended.** `larch verify` slowed a small node severalfold. It is now [a chore](../chores.md), and [left the p99 at full size as it was](../faults-with-carts.md).

**Tried.** Nothing was built for the other two.

**Test.** Scenario `known-issue-one-range-delays-others` is expected to fail. It shows only that ranges share workers, with stalled applies in place of cold pages.
