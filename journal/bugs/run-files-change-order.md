# The files of one run changed their order at a restart

**How it showed.** In a staged store, the two parts of a split took different files for their oldest after two restarts. They then no longer counted as one family, so one could begin to copy
its rows without room for the other to end. No answer was wrong, since the files of a run have no key in common.

**Found by.** An independent review, which [suspected it](../suspected.md).

**Cause.** A file that was loaded went before those with the same number. So each restart turned a run round, and only a part that named its files again kept that.

**Fix.** It goes after them.

**Test.** `TestThePartsOfASplitAreOneFamilyAfterRestarts`.

**Cost.** None.
