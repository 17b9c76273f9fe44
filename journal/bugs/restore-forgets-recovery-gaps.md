# After a recovery and then a restore, a repeated sale counted twice

**Found by** an independent review of our fix for carts that a recovery has lost. A commit, a part sale, a transfer and a whole cart each took 10 units for 5.

**Cause.** A restore builds each range's `Meta` afresh, and left out its `Gaps`. So a cart's record never learnt that it might have lost a sale.

**Fix.** The gaps are restored too. The 15 minutes in which lost sales can be mended are not: a restore ends them.

**Test.** `TestARestoreKnowsWhatARecoveryMayHaveLost`.

**What that fix broke.** A restore takes its gaps from the base, and so revived one that had since been spent. A later cart under a reused name then took the earlier one's commit for its own, and sold nothing.
A second review found that. A record that began after a gap, and was not told of it then, is now never told (`TestAGapThatARestoreRevivesDoesNotConcernALaterCart`).
That rule at first let a revived gap hide a later one (`TestAGapThatARestoreRevivesHidesNoLaterOne`).
