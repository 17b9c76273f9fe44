# The leader's fast path reported a match that it had not counted

**How it showed.** Seed 158 stopped with "the fast path has commit 14 with 14 synced; raft has 15 and 14". Raft was right, and a server, which makes no such comparison, would have taken its word.

**Cause.** The fix of [catch-up-floods-its-link](catch-up-floods-its-link.md). An acknowledgement that ended a catch-up was noted, and raft was then told of it before the fast path had committed by it.

**Fix.** The fast path is left first, so the acknowledgement reaches raft as it would have without one.

**Test.** `TestAnAcknowledgementThatEndsACatchUpMayCommitAnEntryOfTheFastPath`, which failed before.

**Cost.** None.

**Found by.** The project's own tests.
