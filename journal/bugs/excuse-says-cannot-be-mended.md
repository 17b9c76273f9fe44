# `larch recover --excuse` called ranges beyond mending, and then mended them

**Found by.** [An independent check of the promises](../promises-after-the-redesign.md).

**How it showed.** It printed "This cannot be mended now", which invites a recovery that loses writes.

**Cause.** A range that waits for its parent's split can look lost until the parent has been excused.

**Fix.** A round that has excuses to give names no obstacle. The next round does, if one remains.

**Test.** `TestNothingIsCalledBeyondMendingWhileExcusesMayHelp`.
