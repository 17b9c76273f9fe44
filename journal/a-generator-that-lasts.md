# The generator's records grow in small steps outside the heap, and it reports its own lag

**Problem.** A full run at 250,000 commands a second stalled five times for 0.7 to 1.6 s, while probes of a node and of the disk saw
nothing. The generator must now last 40 minutes at four times that rate.

**We did not reproduce those stalls.** Our first guess was the ledger's tables, whose parts all doubled at about the same time. But by
arithmetic, that was two seconds of work spread over a minute and nine lanes. So we removed every suspect, and made the generator say
when it is late: its `lag` is how long commands were due before a lane took them up, which no store can cause directly.

| Suspect | Now |
|---|---|
| Tables that double, and fresh memory, which costs 3 to 4 s a gigabyte on this VM | Extendible hashing, in segments of 32 KB. They, the holds and the accounts come from huge pages that another goroutine has touched. |
| Collections. One forced at 450,000 a second marked for 49 ms, and the lanes lagged by 30. | The records are not in the heap. Garbage is 21 bytes a command, from about 100 by our estimate, so at a million a second there is less than one collection a minute. |
| A lane printed the progress line while holding the lock that all lanes take, often to the nodes' disk | Another goroutine prints. |
| A hiccup fed itself, since each late command was a new goroutine with a stack to grow | Callers are kept, dismissed slowly, and [woken in chains](a-cheap-client.md). When a stub stood still for 100 ms at 900,000 a second, the worst lag was 28 ms. |
| The ledger file is appended to by the lanes | Unchanged, since a key must be noted before it is written. Keep the file off the nodes' disk. |

A key takes a cell of eight bytes, where it took 16 in one table and 24 in another. The hash can be inverted, so a cell has only
the 30 bits of it that its segment does not imply. We rejected a dense array, although 900 million rows would fit: the whole shop's would not.

**A long run in minutes.** `BenchmarkALongRun` moves the clock itself, and answers from the ledger. It took the busiest lane of nine through
40 minutes at a million a second, with every key that was read learned: 49.7 million keys and 2.9 million holds in 1.7 GB. The slowest
10 ms of traffic took the whole process 15 ms of CPU. So the whole run needs under 16 GB.

**Fills and audits** kept 2,048 commands in flight. With rounds of 4 ms that alone limits them to about 400,000 a second. The window now grows
while answers come within 30 ms. On three nodes of two cores, an audit read 553,000 keys a second, and fills went as fast as the nodes could write.

**A hot key** has one lane. It now hands large batches to a goroutine, and offered a stub 630,000 a second, at 4.2 µs each.
