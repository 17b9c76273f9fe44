# A crash in the middle of `larch recover` left a replica that had applied uncommitted entries

**How it showed.** The survivor's log ended in a write and a split that the others never had. It crashed while it was being reformed, and the others returned.
They committed other entries at those indexes. The survivor never caught up, and kept a child that no other node had.

**Found by.** An independent attack on the fixes of `larch recover`.

**Cause.** A reform took several batches: the whole log was applied, then the new descriptor was saved, and then that of any child. Between them the state was of the old generation, with entries that it had never committed.
Nor did the directory's cache wait for the flush. After a crash it could have a version of a generation that never began, and it then took no further change.

**Fix.** The descriptor comes first, in one batch that also names the halted replica (`Meta.Halted`), and nothing hears of it until it is flushed. The new replica takes over the halted one's log, then or after a restart,
and commits the rest of it as any leader does. A split in that log still applies, since writes may have been refused for it, and its child is born in the new generation. Nothing forces a commit any more.

**Test.** The scenario `recover-crashes`, with the mutants `crash-parts-reform-from-its-log`, `cache-hears-of-unsaved-reform` and `reform-refuses-inherited-split`. Seeds now crash nodes during a reform too.

**Cost.** One more field in each range's `Meta`.

**Tried and failed.** By reading: a note in the log that a reform has begun would have to be passed on to children, and finished by each after a restart.
