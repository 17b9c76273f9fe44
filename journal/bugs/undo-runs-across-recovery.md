# An undo that was running during a recovery could take back a row that the recovery had lost

**Found by** reading the code, while listing what an import or an undo can do after a recovery.

**Cause.** An undo judges up to 32,768 keys from the feed, and then retries each addition for a minute. Only its next read of the feed would show a new lineage. A range that went on from
a replica which had missed the import has no later recount in its history, so it accepts the addition. A key that had gone from 10 to 50 and back to 10 would get -30.

**Fix.** Before each attempt, the undo checks that its client has heard of no new generation of ticks. Ranges refuse an attempt that was stamped before it heard.
A rerun now says that a recovery is why it cannot go on, where it used to advise `--backup`.

**What remains.** The check and the stamp are two steps of one goroutine. The client would have to reconnect and hear the new ticks between them, while that goroutine is runnable.

**Test.** `TestAnUndoTakesNothingBackAcrossARecovery`.
