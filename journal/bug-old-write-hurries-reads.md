# Open: one old write has a busy connection's reads refused

**How it shows.** With no fault, an ioredis that gives no name sends one `SET`, and then a `GET` every 0.3 s. Later, up to 739 of 1,000 large reads in a pipeline get `TRYAGAIN`. No answer is wrong.

**Found by.** An independent attack on [the fix for redis-rb](bug-ruby-socket-takes-reply.md), whose cost this is.

**Cause.** A write counts until the connection has been silent for 0.8 s, which a busy one never is.

**Tried and undone.** That time ran from the write. A redis-rb that took longer than that to send one pipeline then had an `INCR` count twice, in 4 runs of 6.

**Left to try.** A write could count for as long as 4 KiB follow it in each 0.8 s. In a trial nothing then counted twice in six runs. Nobody has attacked that, so it is not in the code.

**Test.** `TestAnOldWriteDoesNotHurryTheReadsOfABusyConnection`, which is expected to fail.
