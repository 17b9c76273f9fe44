# An import that began in an outage could never be undone

**Found by** an independent review of backups.

**How it showed.** An import began while one of its ranges had no majority for 20 s. It waited, and succeeded. The history had all its events,
but `larch undo` said that the history was incomplete.

**Cause.** The import retried its loads for a minute, but tried to start its cursor only once, and dropped the error. A record without a cursor cannot be undone.
An interrupt at that moment did the same.

**Fix.** No import begins without its cursor. Starting one is retried like a load, and if it still fails, so does the run, before anything is recorded.
An undo's reads of the feed are retried in the same way.

An import also notes the feed's time when it runs, and falls back on its wall clock in an outage. An undo of another import no longer relies on that clock: it reads that import's events too.

**Tests.** `TestAnImportWaitsForItsPlaceInTheHistory` and `TestAnImportThatFoundNoPlaceInTheHistoryHasNotBegun`.

**Cost.** To begin, an import needs a majority of every range between its first key and its last, even of one in which it has no row. A record that an earlier build left without a cursor stays so.
