# One old write has a busy connection's reads refused

**How it shows.** With no fault, an ioredis that gives no name sends one `SET`, and then a `GET` every 0.3 s. Later, up to 739 of 1,000 large reads in a pipeline get `TRYAGAIN`. No answer is wrong.

**Found by.** An independent attack on [the fix for redis-rb](ruby-socket-takes-reply.md), whose cost this is.

**Cause.** A write counts until the connection has been silent for 0.8 s, which a busy one never is.

**Tried and undone.** That time ran from the write. A redis-rb that took longer than that to send one pipeline then had an `INCR` count twice, in 4 runs of 6.

**Tried and failed.** A write counted for as long as 4 KiB followed it in each 0.8 s. A redis-rb that was slowed to a command in 10 ms, for the first 1.5 s of a pipeline, then had an `INCR` count twice in 6 runs of 6. Without the change none did.

**Why no such rule can do.** Whatever the pace of the busy ioredis, a redis-rb can send one pipeline at that pace. Its machine takes the small replies, so the node gets the same bytes at the same times.

**Test.** `TestAnOldWriteDoesNotHurryTheReadsOfABusyConnection`, which is expected to fail. `TestAWriteCountsForAsLongAsItsPipelineKeepsComing` is redis-rb's side of it, and fails with either of those changes.

**Closed** by [one rule for deadlines](../one-deadline-rule.md). A `SET` hurries nothing. An `INCR` does until the client pauses for 250 ms, or for 5 s. The test is now an ordinary one.
