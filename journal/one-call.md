# One framed call, and one poller

**Problem.** The Go client's streams and the forwarding between nodes did the same job twice. Each had its own encoding of dates, its own sweep of unanswered calls, and its own queue of
reads that wait for memory. And each stream had two goroutines on the node, so every packet of 48 clients woke a thread, and then cost a second system call to find that nothing was left.

**Design** (`a45b6c5`). Package `call` has a client and a server that never wait and have no goroutine. Streams and forwarding are both thin owners of those. Refusals carry a typed cause (`7df9c4c`), where
programs used to compare words that were meant for people.

- The Go client now names the room that it has for a value, as a node does, and asks again if that was too little. The node's own guessing for streams is gone. A wrong guess costs a round trip more than it did.
- A stream is a task on the step workers. One poller looks at all the streams' sockets at the start of a round. Those sockets are taken out of Go's own poller, or each packet would still wake it.
- The host has no timer any more. Streams, the ranges that they give writes to, and the confirmation of their reads go through one queue in that order, and so share their packets and syncs.
- Commands from Redis and gRPC clients wait for the same round before they are forwarded, and so travel many to a message.

**The poller against a goroutine for each connection.** These are three alternating rounds on a quiet machine, of `7df9c4c` and `a45b6c5`, in a shop of 20 million rows with 48 clients. All 18 trials held.

| Offered a second | CPU µs a command, goroutines | With the poller | Saved, by medians |
|--:|---|---|--:|
| 30,000 | 104, 105, 111 | 97, 97, 104 | 8% |
| 150,000 | 34.7, 33.3, 35.5 | 30.0, 27.6, 34.5 | 14% |
| 300,000 | 23.9, 24.5, 24.9 | 23.8, 21.8, 23.7 | 3% |

The p99 did not change, and the median rose by 0.2 to 0.4 ms.

**What we did not build.** Other nodes' connections and the Redis port keep their goroutines. A node has only a few peers that send much, and they must be read at once, not once a round.
Nor does one goroutine do a whole round, as it does in the floor. At 300,000 commands a second, a node's look-ups and replies alone take about 2.3 ms of each 3, so they have to be spread over the workers.

**Wrong guesses.**

- That the poller would halve the CPU at 30,000 a second. At that rate a connection has less than one command in a round, so nearly every command has a packet each way, however it is read.
  The largest cost is then the write of the reply, at about 18 µs, which wakes a thread of the client. Only fewer connections can remove that.
- That one call would be less code. It replaced about 1,550 lines with about 1,480, and the poller added 325.
- That a stream which never waits could not hold up the workers. An independent review showed that TLS records of one byte, or requests for new keys, kept one turn going for half a second.
  A turn now reads at most 64 KiB from the socket. It also found that a call which waited for memory kept its whole message alive, uncounted.
