# An undo that was running during a recovery could take back a row that the recovery had lost

**Found by** reading the code, while listing what an import or an undo can do after a recovery.

**Cause.** An undo judges up to 32,768 keys from the feed, and then retries each addition for a minute. Only its next read of the feed would show a new lineage. A range that went on from
a replica which had missed the import has no later recount in its history, so it accepts the addition. A key that had gone from 10 to 50 and back to 10 would get -30.

**Fix.** Before each attempt, the undo checks that its client has heard of no new generation of ticks. From format 11, a range that may have lost writes
refuses an attempt that was stamped before the client heard, unless its id shows that it was applied.
A rerun now says that a recovery is why it cannot go on, where it used to advise `--backup`.

**A wrong guess.** The first fix had only the check, and took it that the horizon refuses any stamp from before a recovery. An independent review ran it on real processes:
an undo of 20,000 keys from 190 to 100, and a recovery that lost the import. 149 keys ended at 10, and 942 if the undo was paused meanwhile. The horizon stands still for ten periods
after a recovery, which is ten minutes by default, so the additions that waited in the client were applied. Raising the horizon in the recovery was not tried, since it would
also refuse every ordinary write that was on its way.

The same review found that an undo which a recovery stops was not listed if nothing of it was at risk, though it can never be finished. The record now says whether an undo has come to its end.

**What remains.** Format 10 must apply entries as its release does, so before the upgrade is finalized those additions are still applied.
The check and the stamp are two steps of one goroutine. The client would have to reconnect and hear the new ticks between them, while that goroutine is runnable.

**Tests.** `TestAnUndoTakesNothingBackAcrossARecovery`, `TestAdditionsOnTheirWayTakeNothingBackAfterARecovery`, `TestAGuardedAddFromBeforeALossIsRefused`
and `TestAnUndoThatARecoveryHasStoppedIsListedThoughNothingIsLost`.
