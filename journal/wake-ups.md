# Workers wake less often, and writes gather into fuller entries

All figures are for three nodes of four cores and 500 ranges, with 3 or 4 million keys, in single short runs on a
quiet machine unless it says otherwise. `journal/earlier-performance.md` has the careful ones.

**Problem.** The baseline could answer 500,000 commands/s at 20 µs each, but at 300,000/s its write p99 was already
39 to 63 ms. And at 30,000/s it spent 218 to 240 µs a command: more than two cores a node, mostly on waking threads.

**Workers.** Each task that found others behind it woke another worker, so every frame woke whole pools. A pool now
wakes one more only for a long queue, or one that has stopped moving. Followers let eight entries gather before they
apply. Workers, flushes and compactions yield often, since Go would let each keep a processor for 10 ms. With these
and the changes to memory below, and a generator that by then sent fuller frames, 30,000/s cost 153 µs. The rest was
the wire's: see `send-policy.md`.

**Entries.** Stepping then took 39% of a node, about twice what applying did: with 500 ranges most entries held one
command. A gate now lets writes through in rounds, further apart the busier the node. At 500,000/s:

| Longest gap | Stepping, CPU seconds in 5 s | µs a command | Write p50, ms |
|---|---|---|---|
| none | 6.3 | 20.0 | 6.7 |
| 3 ms | 4.9 | 19.0 | 7.3 |
| 6 ms | 4.5 | 18.3 | 9.4 |

At 750,000/s, 6 ms gave 12.9 µs and a write p99 of 24 ms; 10 ms gave no less CPU. We chose 4 ms. The gain in total
CPU is smaller than in stepping, because a node with time to spare spends it on smaller frames.

**Memory.** A trace showed the p99 rising in just those seconds in which a node collected: 25 ms of marking, every
three seconds. The row cache left the Go heap, holds and unsaved rows lost their pointers, and the collector is aimed
at four fifths of the heap's limit. Heap and cache ask for huge pages, since in a virtual machine most of a look-up
is the page walk.

**Pebble** compacted as soon as its top level had two layers, rewriting every row each few flushes: 24% of a node on a
busy machine. It now waits for six, and ends tables between kinds of key.

**Wrong guesses.** We expected the state store to be the cost on three nodes; after the write-back cache it was Raft's
bookkeeping and the scheduler. We expected a large heap to be free: its first touch of each page was a tail of its own.

**Since then**, see [the tail](the-tail.md) and [doing without raft](without-raft.md). This was the plan: etcd's raft still allocates some dozens of objects an entry, and is about a quarter of a node's CPU at
the highest rates. Compaction is 8 to 20%. Then the gRPC door.
