# A busy node works in rounds

**Problem.** A write met four timers that shared no phase: its client's beat, the node's gate, the gap between two syncs of the log, and the beat on which connections wrote.
Together they could take 10.5 of its 20 ms. Each had a gauge of its own to say when the node was busy enough. Once [look-ups were cheap](rows-in-files.md), most of a command's cost at
the fleet's rate was in packets and wake-ups.

**Design** (`f3c64b7`). There is one period, set by the node's rate and its number of clients. Clients write on the beat, and the node steps a third of a period later.
The log and the links between nodes have no timer at all: they write when the step workers have run out of work, which on a busy node is once a round, and on a quiet one is at once.
Replies wait only while their stream has other commands under way, and then no longer than the next round. The gate, the log's gap and the gauges are deleted.

RESULTS

**Not built.** Each connection still has its own reader and writer. A program that makes only the packets and syncs of a replicated store spent 4.6 µs a command with one poller and 8.3 with goroutines, at 600,000 a second,
so a poller should save up to two of twelve cores with 48 clients. The limits on load and the detectors of health have not been merged either.
