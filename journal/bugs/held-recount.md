# A quiet product with holds of mixed ttls could be oversold, with no fault

**How it showed.** An independent review let 2,400 products lie idle for two id windows, each with an abandoned cart, carts that lapsed later, and a long order.
Then 23 showed too little as held and could be oversold, and the replicas differed.

**Cause.** A row whose first hold has been forgotten is counted afresh from its index, from the range's clock on. The index's names have whole milliseconds, and the clock
has nanoseconds. In the millisecond after an expiry the scan therefore began with holds that had just expired, and subtracted them from a sum that had never had them.
A replica that had been read earlier had the row settled in its cache, and did not recount.

**Fix.** The recount begins at the first expiry that has not passed (`holds.Index.Settle`). The check of a row's counts, which ran only in builds with `invariants`, now runs in
every build, both when a row is written and when settling changes it. A node stops before it shows or stores a `held` outside zero to `on_hand`.

**Test.** `TestARecountWithinAMillisecondOfAnExpiryKeepsEveryLiveHold`, `TestImpossibleCountsStopTheNodeInEveryBuild`, and [the model test](replicas-agree-with-a-model.md). Each failed without the fix.
The mutant is `held-recount`. The simulator's seeds caught it for a while: see [the gap in the tests](replicas-agree-with-a-model.md).
Then leaders began to settle untouched rows, so that expiries reach the feed. No row of a quiet spell is left unsettled for long enough any more, and 300 seeds missed the mutant.
Our first scenario missed it for the same reason, though it wrote every half millisecond. `recount-beside-an-expiry` also stalls the leaders' surveys, and catches it on seven seeds of seven,
each time in 4 to 8 of its 600 products.

**Cost.** A few comparisons for each row that is written. If another bug ever breaks the counts, it stops every replica that meets it, where it used to give a wrong answer.

**Tried and failed.** Nothing.

**Found by.** An independent review.
