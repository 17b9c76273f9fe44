# A busy node works in rounds

**Problem.** A write met four timers that shared no phase: its client's beat, the node's gate, the gap between two syncs of the log, and the beat on which connections wrote.
Together they could take 10.5 of its 20 ms. Each had a gauge of its own to say when the node was busy enough. Once [look-ups were cheap](rows-in-files.md), most of a command's cost at
the fleet's rate was in packets and wake-ups.

**Design** (`f3c64b7`). There is one period, set by the node's rate and its number of clients. Clients write on the beat, and the node steps a third of a period later.
The log and the links between nodes have no timer at all: they write when the step workers have run out of work, which on a busy node is once a round, and on a quiet one is at once.
Replies wait only while their stream has other commands under way, and then no longer than the next round. The gate, the log's gap and the gauges are deleted.

| | Before | With rounds |
|---|--:|--:|
| The shop at 30,000/s, with rows in files: CPU µs a command, in single trials on a busy machine | 158 | 134 |
| One client at 850,000/s: the median read and write, ms | 4.3, 9.0 | 7.4, 7.7 |
| The Redis port, not pipelined, at 20,000/s: CPU µs a command | 143 | 174 |
| The same: the median write, ms | 3.5 | 2.2 |

The last three rows compare `a21dd54` with later commits, and so include the new storage.

**The price.** A read's confirmation now waits for the round, which adds about 3 ms to a read on a busy node, and a write gains about half of that. We took that, since the p99 of writes is what limits the rate.
Thin Redis traffic is answered sooner, and costs a fifth more CPU.

Streams have since been moved to [one poller](one-call.md), which also took the timer out of the host.

The period now [follows the use of CPU](rounds-by-cpu.md), and [the front works by the batch](front-in-batches.md).
