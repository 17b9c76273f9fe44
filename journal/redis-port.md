# A Redis connection has one request in flight for each key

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
buffer was still large from an earlier command. Then only the kind of holding that grew was judged. That still measured memory
after it was in use, and [one budget for the node](memory-budget.md) has replaced it.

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

## A second try at 60%

**One round trip for a hot key.** A request that wrote had to begin with a write, so a pipeline that read a key and then wrote it
took two round trips, and nearly every pipeline has such a key. Now a `STOCK.GET` or `EXISTS` may lead. At 450,000 a second the median
fell from 8.5 to 10.0 ms to 6.7 to 8.8.

Three nodes of four cores, 500 ranges, 2 million keys, a quiet machine, three runs of 7 s:

| | Commands a second | Median, ms | p99, ms | CPU µs |
|---|--:|--:|---|--:|
| The Go client's writes | 850,000 | 7.5 | 18, 17, 18 | 10 |
| Redis, 48 connections | 350,000 | 5.7 | 30, 18, 15 | 23 |
| | 450,000 | 7.1 | 51, 28, 35 | 19 |
| | 600,000 | 8.0 | 59, 41, 45 | 15 |
| 144 connections | 450,000 | 6.9 | 34, 57, 36 | 19 |
| Nodes never on the beat | 450,000 | 6.7 | 46, 44, 52 | 21 |
| The gate always open | 450,000 | 4.8 | 24, 29, 35 | 20 |
| The gate shut for 1.5 ms | 450,000 | 5.3 | 31, 29, 31 | 19 |

In shorter runs, making a request of several commands wait at the gate, or forwarded commands for the beat, each added 2 to 3 ms to the median.

**Still a miss:** 350,000 held in two runs of three, which is 41% of the client's rate. The port is not short of CPU, and answers 600,000. But replies
go in order, so a pipeline of 75 commands is as slow as the slowest of its 19 writes, and the port's p99 is about the client's
p99.9, plus two crossings. No setting above mends that. Some trials of 3 s had a p99 of about 20 ms, even at 600,000, and their neighbours 45 to 70;
we suspect collections, and have not proven it.

```sh
bin/larch bench --local --keys 2000000 --ranges 500 --id-window 30s --audit written --via redis --warmup 1s --duration 7s --rate 450000,450000,600000,350000
```
