# A merge hid the sales that a recovery had lost

**How it showed.** `larch recover` was interrupted before it mended carts, and a recovered range was merged. The repeat found nothing, and a sale of 5 from each of two keys left 100 and 95.

**Found by.** An independent review of recovery.

**Cause.** A recovered range holds its floor for 15 minutes, so that lost sales can be told from old ones. A merge takes the higher of two floors.

**Fix.** A range does not merge while it holds its floor. The lower floor would not do: the other range may have forgotten sales above it, and would make them again.

**Cost.** `larch merge` is refused for that long after a recovery.

**Test.** The scenario `merge-waits-for-mend`.
