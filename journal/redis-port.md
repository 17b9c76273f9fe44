# The Redis port

**Order on a key.** Pipelined commands must run concurrently, yet take effect on each key in the order sent, even
around one that was answered `UNKNOWN`. Sequence numbers checked at apply would allow many in flight, at the price of
replicated state for every connection. Instead a connection has one request per key in flight, and what queues behind
it goes next as one request.

At first a request was writes followed by reads, so a hot key took a round trip for each write that followed a read,
and the whole pipeline waited. At 200,000 commands a second the p99 was 60 to 120 ms. Now `STOCK.GET` and `EXISTS` may sit
between writes, and their answers are remembered with the writes' for a repeat: 22 to 28 ms. `GET` may not, since its answer can
be a megabyte, so alternating `SET` and `GET` on one key still moves two commands a round trip.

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

**A reply that nobody asked for.** An independent audit got one, once, and did not note what it was. Reading the pipeline
showed nothing, and neither does a test that numbers every reply under failures, garbage, closes and a spent budget. The
fault lay before the port: until a node had joined, a stand-in greeted each connection with `TRYAGAIN` and closed it
100 ms later. A client that had sent nothing yet got a reply too many, and a pipeline got one for all its commands.
Connecting to a new node and only reading showed it at the first try. Now the real server runs from the start, and answers each
command `TRYAGAIN` until it is opened. One reply is still sent unasked, as by Redis: the error for a connection too many.

**A wait in the socket counts.** A command was dated when it was read, and a connection with a full pipeline is not read.
Behind a range with no majority that can last for minutes, so a repeat could be dated after its id had been forgotten. The
port now dates input from the earliest moment at which it can have come. Going back to when the socket was last empty is
simpler, but would make a long, healthy bulk load `STALE`. So after any absence the reader asks the kernel how many bytes
are waiting, and knows that all later ones are newer. A wait is overstated by at most its own length.

**Cost of the port alone**, with a submitter that does nothing, redis-benchmark sending `STOCK.RESERVE`, four cores of
a shared VM, one run each, profiler on:

| Connections | Pipeline depth | Commands a second | Server CPU per command |
|---|---|---|---|
| 16 | 256 | 2,540,000 | 1.5 µs |
| 50 | 16 | 1,070,000 | 2.8 µs |
| 2,000 | 1 | 47,000 | 38 µs |

System calls and futex wake-ups were the two largest items of the profile.

**On a cluster** (three nodes of two cores, 50,000 keys, 5-second trials, the same on each of three idle eight-core VMs):
pipelined Redis held 190,000 commands a second with p99s within 20 ms, and not 220,000. The Go client held 400,000, and
not 450,000. That is 48%, and **misses the aim of 60%**. The limit is latency: a command crosses to the leader and back,
replies come in order, and a hot key takes two or three round trips. The port answered 400,000 a second, at a p99 of 30 to 50 ms.
2,000 unpipelined connections held 60,000 a second, the most that was tried, at a p99 of 10 ms and 58 µs a command.
