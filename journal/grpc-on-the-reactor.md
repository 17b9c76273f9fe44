# gRPC is served on the reactor, and not by its library's server

**Problem.** Plain gRPC held a quarter of what a Redis pipeline did, and under overload it collapsed: offered 90,000 calls
a second, a cluster that could answer 50,000 answered 12,000. In a profile 44% of a node's time was system calls, since each
call had its own read, write, frame to the leader and wake-ups.

Figures are for the shop with 5 million rows and 500 ranges, on three nodes of two cores, with four cores for the generator
and 48 connections. Trials lasted 4 or 5 s, one of each, while the machine's other cores were busy. The core was being
rebuilt meanwhile, so the last two rows of the first table include some of its gains.

| Server | Generator | Offered/s | p99 of writes, ms | Nodes' CPU, µs a call |
|---|---|--:|--:|--:|
| The library's, as released | The library's client | 15,000; 25,000; 40,000 | 15; 26; 74 | 283; 170; 122 |
| The library's, tuned ([patch](patches/grpc-in-the-library.patch)) | The same, with fixed windows and kept goroutines | 30,000; 35,000 | 82; 61, 87, and one collapse | 163; 131 |
| **On the reactor** | The same | 30,000; 45,000 | 12; 18 | 140; 92 |
| | Bare frames | 60,000; 90,000; 120,000 | 15; 45; 18 | 71; 46; 37 |

Most of that CPU is the cost of a round, whatever it carries. The port's own share, with its system calls, fell from 40 to 60 µs a
call to about 4 with bare frames. On a later core, which held 130,000 a second in one trial of two, twice that was answered in full.
Offered 390,000, it answered 254,000 and refused the excess after a median of 36 ms, and no attempt timed out.

**Compare only rows with the same generator.** Bare frames come in fewer packets, which helps the library's server too. On three nodes of four cores:

| Generator | The released build: p99 of writes, ms | On the reactor, with the new core |
|---|---|---|
| The library's client | 77 at 45,000/s; 37 at 60,000; 44 at 75,000 | 7 at 70,000; 206 at 100,000, with the generator on 6.5 of its 8 cores |
| Bare frames | 16 at 75,000, on 81% of its cores | 11 at 200,000; 13 at 250,000; 39 at 500,000 |

## First, the library as far as it would go

The patch keeps 256 goroutines with grown stacks, reads and flushes a connection once in a round, gathers a round's
calls for the router, spares the copy of the headers, and refuses in the tap when input has waited 40 ms. At saturation
system calls were 8% of its profile. It held no more than before.

- What is left is flat. A node made about 125 allocations of 11 KB for each call: a stream, two timers, five contexts,
  the headers' map, and the events of the stats handler, by which we held a large request back.
- A refusal in the tap comes after most of those. We estimate it at half a call. Callers try three times, so once a node
  refuses, it has more to do than before. One trial at 35,000 a second fell to 12,000, and stayed there.

## What was built

`golang.org/x/net/http2` still encodes and checks every frame and header, and the generated handlers still serve the operator's
calls, health and reflection. Ours are the streams, the windows and the goodbye, in the connection's turn. That replaces code
which followed the library's frames behind its back, to learn a request's size and when a reply had left, and which gave
each call a context of its own so as to stop a timer that the library leaked. It also closed
[a bug](bugs/overlong-key-closes-connection.md) that could not be mended from outside.

| Not chosen | Why |
|---|---|
| Our server for commands, and the library's for the rest | One connection carries both kinds, so one would have to be a proxy for the other. |
| Decoding protobuf by hand | It would save three or four small allocations, and write the schema a second time. |

It has been used by grpc-go, by gRPC's C core from Python, by grpc-js and by grpcurl, with values of 1 MiB, 900 calls at once, and
errors. Java's client has not been tried.

**Costs.** Operators' calls now pass through the step workers, as all clients' do. The server sends no keepalive
pings, and leaves a dead machine to TCP's.

**What an independent review found.** Each now has a test that failed without its mend.

- A call that was reset while its reply waited for a window stayed in the queue of replies, with its request, after its claims had
  ended. One connection with no open call kept 17 MB that no budget counted, for as long as it liked. A call now leaves the queue as it closes.
- A cancelled command was retried for up to 5 s. We had accepted that, since its outcome is unknown anyway. But a write that was
  cancelled during an election was then nearly sure to be applied after it, perhaps over its caller's next. The router now asks the
  caller before each retry, which costs a first copy nothing.
- A connection whose last call was beyond its token's role forgot the token, so a revocation never closed it. The old server did the same.

**Wrong guesses.** That packets and wake-ups were the cost, since they were the top of the profile. They shrink by themselves as
a node gets busy, and what does not shrink sets the limit. And that the server was the limit at all: the library's client takes 70 to
110 µs a call, so four cores cannot offer more than about 50,000 a second. Hence `--via grpc-frames`.
