# An undo misses an import that ran beside the undone one and was cut short

Two imports of the same keys run at once. The second sets a count, and the first then confirms it, which makes no event. The first is killed
or interrupted, so its record still has the time at which its run began. An undo of the second takes the first for an earlier import, and
reverses the count. `TestUndoMissesAnImportThatRanBesideItAndWasKilled` shows it. Resuming the first import before the undo avoids it.

Skipping the keys of every unfinished import would close it, but one abandoned feed would then bar every later undo. A time noted with
each claim of blocks would only narrow it. A mend needs the history to have one event for each load, even if that changes no row.

**Mended** by the first of those, since a skip that is named can be made good and a wrong count cannot. An import with blocks in doubt counts as still
running, and the skip says which key to delete if it was abandoned earlier. An interrupted import now notes its time as it stops, which it had not done.
`TestUndoLeavesWhatAKilledImportConfirmed` and `TestUndoLeavesWhatAnInterruptedImportConfirmed` both failed before.

**Later made exact in time.** The first row that each load confirms now has an event. An import with blocks in doubt counts only if it has had an event since the undone one began,
so an abandoned feed bars nothing. That event may lie before the undone import's keys, so the undo reads the feed from the other's first key. In keys it is still not exact:
all those within the bounds of a later import are skipped, and named.

[That was narrowed](undo-skips-keys-of-no-later-import.md) too.
