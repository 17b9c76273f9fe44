# A node that could not save its state kept its ranges

**How it showed.** One disk of three ran out of inodes. Its log went on in recycled segments, but Pebble could not flush, and the ranges that it led took no write. `status` blamed the network.

**Cause.** Health watched only the log. And the step workers asked for a range's size under the lock that a waiting save holds, so they stopped too.

**Fix.** A flush that gets nowhere for two seconds, whether it hangs or fails again and again, makes the node stalled: it transfers its leaderships, and `status` says so. A disk that has used up its
reserve is ranked by that instead, so that some node still leads when all are full. Asking for a range's size never waits.

**Test.** `TestANodeThatCannotFlushIsStalledThoughItsDiskHasSpace`, `TestAFlushThatKeepsFailingMakesNoProgress` and `TestTheSizeOfARangeIsKnownWhileItsSaveWaits`.

**Cost.** None.

**Tried and failed.** An independent review watched only for a flush that had failed, which misses one that hangs.

**Found by.** An independent review.
