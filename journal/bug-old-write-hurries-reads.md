# One old write had a busy connection's reads refused

**How it showed.** With no fault, an ioredis that gave no name sent one `SET`, and then a `GET` every 0.3 s. Later, up to 739 of 1,000 reads in a pipeline got `TRYAGAIN`.

**Found by.** An independent attack on [the fix for redis-rb](bug-ruby-socket-takes-reply.md), which caused it. It also gave this fix.

**Cause.** A write counted until the connection had been silent for 0.8 s, which a busy one never is.

**Fix.** That time runs from the write.

**Test.** `TestAnOldWriteDoesNotHurryTheReadsOfABusyConnection`, which failed before. On real processes nothing was refused, and redis-rb counted twice in none of 15 pipelines.

**Cost.** None. **Tried and failed.** Nothing.
