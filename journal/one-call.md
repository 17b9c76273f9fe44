# Clients and nodes share one call protocol, and one poller reads the clients' sockets

**Problem.** The Go client's streams and the forwarding between nodes did the same job twice. Each had its own encoding of dates, its own sweep of unanswered calls, and its own queue of
reads that wait for memory. And each stream had two goroutines on the node, so every packet of 48 clients woke a thread, and then cost a second system call to find that nothing was left.

**Design** (`a45b6c5`). Package `call` has a client and a server that never wait and have no goroutine. Streams and forwarding are both thin owners of those. Refusals carry a typed cause (`7df9c4c`), where
programs used to compare words that were meant for people.

- The Go client now names the room that it has for a value, as a node does, and asks again if that was too little. The node's own guessing for streams is gone. A wrong guess costs a round trip more than it did.
- A stream is a task on the step workers. One poller looks at all the streams' sockets at the start of a round. Those sockets are taken out of Go's own poller, or each packet would still wake it.
- The host has no timer any more. Streams, the ranges that they give writes to, and the confirmation of their reads go through one queue in that order, and so share their packets and syncs.
- Commands from Redis and gRPC clients are forwarded when the workers run out of work, and so travel many to a message.

**The poller against a goroutine for each connection.** These are three alternating rounds on a quiet machine, of `7df9c4c` and `a45b6c5`, in a shop of 20 million rows with 48 clients. All 18 trials held.

| Offered a second | CPU µs a command, goroutines | With the poller | Saved, by medians |
|--:|---|---|--:|
| 30,000 | 104, 105, 111 | 97, 97, 104 | 8% |
| 150,000 | 34.7, 33.3, 35.5 | 30.0, 27.6, 34.5 | 14% |
| 300,000 | 23.9, 24.5, 24.9 | 23.8, 21.8, 23.7 | 3% |

The p99 did not change, and the median rose by 0.2 to 0.4 ms.

**The Redis port followed** (`b5e5b49`). It had two goroutines and a lock for each connection, and its own way of waiting for memory. Package `reactor` now gives turns to both kinds of connection,
and each is only a protocol. In one noisy pair of trials on two-core nodes, a command cost 0 to 10% less. The p99 was no different when pipelined, and about twice as long when not, since a command
now waits for its node's round before it is read. A request now has at most one `GET`, and a gRPC call one large request, which let us delete the code that shared memory among several (`d577ed4`).

**The serving path, before and after.** These are the packages from the sockets to the host, without their tests.

| | `a21dd54` | `0e320fa` |
|---|--:|--:|
| Lines | 11,343 | 11,364 |
| Those that are code | 8,932 | 8,868 |
| Constants | 228 | 219 |

So there are fewer mechanisms, but hardly fewer lines: what the merges saved, the poller and the reactor cost.

**What we did not build.** Other nodes' connections keep their goroutines. A node has only a few peers that send much, and they must be read at once, not once a round.
Nor does one goroutine do a whole round, as it does in the floor. At 300,000 commands a second, a node's look-ups and replies alone take about 2.3 ms of each 3, so they have to be spread over the workers.

**Wrong guesses.**

- That the poller would halve the CPU at 30,000 a second. At that rate a connection has less than one command in a round, so nearly every command has a packet each way, however it is read.
  The largest cost is then the write of the reply, at about 18 µs, which wakes a thread of the client. Only fewer connections can remove that.
- That one call would be less code. It replaced about 1,550 lines with about 1,480, and the poller added 325.
- That a stream which never waits could not hold up the workers. An independent review showed that TLS records of one byte, or requests for new keys, kept one turn going for half a second.
  A turn now reads at most 64 KiB from the socket. It also found that a call which waited for memory kept its whole message alive, uncounted.
- That a Redis command could be dated from when the poller noticed its socket. If the process stood still, that is too late, and a node allows for a short pause only for a while.
  A second review showed that a repeat on a connection which had no room was then applied again. It was mended in `ace6a3e`, before any release had it.
