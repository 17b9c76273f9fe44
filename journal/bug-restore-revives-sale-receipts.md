# After a restore, a part sale under a reused name said `OK` and sold nothing

**Found by** an independent review of carts after a recovery. d5ea168d has it too.

**How it showed.** Under `backup --follow`, a cart sold a part and ended. After the id window a new cart took its name. Once restored, the new cart's part sale was taken for a repeat of the old one's.

**Cause.** No change says what its range has forgotten, so a restore remembers all that its base did. The old cart's receipts came back beside the new cart's record.
So did a recovery's spent gap, which made a later commit sell nothing.

**Fix.** An ending is final, so a record that follows an ended one proves that the range had forgotten that far. The restore forgets as far (`rollforward/reuse.go`). That needs no new format, and mends the last release's backups too.

**Test.** `TestARestoreForgetsACartWhoseNameWasUsedAgain`. The simulator requires that no restore forgets more than the real range had.

**Cost.** A restore reads a range's ids once more, if any of its carts has changed since the base.

**Not covered.** A name or an id that was forgotten, and not yet used again, can still come back with its old answer. An id is promised to last at least the window, and not to end then.
