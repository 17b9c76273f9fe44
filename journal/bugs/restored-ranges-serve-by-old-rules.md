# For half a second after a restore, ranges answered by their backup's format

**Found by** an independent review of the operator's tools, on real processes.

**How it showed.** A backup of 377cd68f with 6,000 ranges was restored. After `restore` and `status --wait` had both succeeded, a guarded stock-take erased a till's sale on up to 2,013 keys.

**Cause.** A restored range keeps its base's format until its leader switches it, and only `upgrade finalize` waited for that.

**Fix.** `larch restore` and `larch status --wait` wait for it too. To refuse commands meanwhile would make every range refuse them during a finalize, which looks the same to a range.

**Test.** `TestAWaitLastsWhileRestoredRangesHaveYetToSwitch`.
