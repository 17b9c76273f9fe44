# Open: after `larch recover`, an older staging copy that was never reformed is admitted

**How it showed.** A staging cluster was made from copies of four folders of six, with no `recover`. Production later had some of its ranges recovered, and its directory. A staging node was then given production's
`--join` while its original was stopped. It was admitted, two times of two, and in one `larch verify` then failed on three ranges.
With two such nodes together, one or two keys of 20 took staging's values, two times of two.

**Found by.** An independent attack on the fix for [an older copy that had been reformed](bug-recover-disarms-fork-check.md).

**Cause.** A node whose directory has been given up bears no trace, since it may rightly have seen moves that the survivor missed. But its logs still count in the ranges that were not reformed.

**Why it is open.** It was found too late to try a fix. Such a node could be admitted only as an empty one, at the cost of the ranges of which it has the last replica.

**What to do.** Empty the folders of staging clusters of copies after any `recover`, or make them with `larch export` and `larch import`.

**Test.** `TestACopyThatWasNeverReformedIsStillKnownAfterTheClustersReform` is expected to fail.
