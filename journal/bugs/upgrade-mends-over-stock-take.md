# A roll mended an old recovery unasked, and lowered a right stock-take

**Found by** an independent review of the operator's tools, on real processes.

**How it showed.** On 377cd68f, `larch recover` had been interrupted, and stock had been taken. After the history had passed, a roll to this build lowered a count from 7 to 4. Until a new node led the directory, new nodes also refused stock-takes and exports.

**Cause.** The new build took the old release's record of an unfinished recovery for its own, though no stock-take had been barred while that stood.

**Fix.** The two write different values. The old one is only shown as a problem, and `larch recover` mends and clears it, as before.

**Test.** `TestAnUnfinishedRecoveryIsAProblemUntilItsRecordIsCleared`.
