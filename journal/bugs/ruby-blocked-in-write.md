# redis-rb sent a pipeline twice while replies waited for it

**How it showed.** With no fault, redis-rb called `info`, and then sent one pipeline of an `INCR`, 100 `GET`s and 30 `SET`s of 500 KB. With a timeout of a second, it counted twice in 3 runs of 3.

**Found by.** An independent attack on [the fix for such connections](ruby-taken-for-ioredis.md).

**Cause.** A reply that waited for the client counted as heard. But redis-rb reads nothing until it has sent everything. The node, out of memory for it, stopped reading for 2.5 s, and the library's write timed out.

**Fix.** Only a reply that the socket has taken begins the time again.

**Test.** `TestWhatBeganWithInfoHasItsTimeFromItsLastReply`, which now fails without it. On real processes the counter was 1 in all three runs, and the late commands got `TRYAGAIN`.

**Cost.** An ioredis that gives no name, and has written a plain value, gets `TRYAGAIN` for commands that wait for 0.8 s behind a reply which it is slow to take.

**What is left.** [A reply that only its machine has taken](ruby-socket-takes-reply.md), which was mended later.
