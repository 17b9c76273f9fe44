# A follower's kept batch overwrote counts that had been read afresh

**Found by** an independent review of the clients, on real processes. It came with the fix that [keeps the last batch](follower-passes-undelivered-events.md).

**How it showed.** After `TRIMMED`, a copy was begun again as the manual says: a new cursor in the file, a `RANGE`, and the follower. That first printed its old batch. The cluster had 0 kettles, and the copy 9.

**Cause.** `FILE.last` was repeated after any cursor.

**Fix.** Before it saves a cursor, the follower writes that and the one before it to `FILE.own`. It repeats the batch only if the file still has one of them.
The batch's own file cannot hold them, since a quiet feed's cursor moves every 2 s, and a batch can have megabytes. To drop the batch at `TRIMMED` would miss whoever starts afresh for another reason.

**Cost.** A follower into a pipe or a socket syncs one more small file for each cursor.

**Test.** The last part of `TestAFollowerPassesNothingThatItsReaderMayHaveLost`.
