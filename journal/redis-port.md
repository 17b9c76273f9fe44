# The Redis port

**Order on a key.** Pipelined commands must run concurrently, yet take effect on each key in the order sent, even
around one that was answered `UNKNOWN`. Sequence numbers checked at apply would allow many in flight, at the price of
replicated state for every connection. Instead a connection has one request per key in flight, and what queues behind
it goes next as one request: a run of writes, then the reads that follow them. The cost is that a pipeline which
strictly alternates writes and reads on one key moves two commands a round trip.

A write that ends `UNKNOWN` is submitted again, as the same request, until the range gives an answer that binds every
copy. Until then its key answers `TRYAGAIN` on that connection, at once: by then the router has already tried for
seconds, and waiting longer would hold up the replies for every other key.

**The parser is our own.** redcon's reader accepts a negative length and then slices with it, and starts a
half-arrived command again from its first byte after each read. We keep its encoders and its inline syntax.

**Memory.** A limit on each connection is not enough: 10,000 connections times a 4 MiB command is 40 GB. Stopping
reading early is no answer either, since common clients write a whole pipeline before they read, and would deadlock.
So connections have a small allowance each and one budget between them. The first version closed any connection that
grew while the budget was spent; the test with clients that never read showed it closing an innocent one, whose read
buffer was still large from an earlier command. Now only the kind of holding that grew is judged.

**Cost of the port alone**, with a submitter that does nothing, redis-benchmark sending `STOCK.RESERVE`, four cores of
a shared VM, one run each, profiler on:

| Connections | Pipeline depth | Commands a second | Server CPU per command |
|---|---|---|---|
| 16 | 256 | 2,540,000 | 1.5 µs |
| 50 | 16 | 1,070,000 | 2.8 µs |
| 2,000 | 1 | 47,000 | 38 µs |

System calls and futex wake-ups were the two largest items of the profile.
