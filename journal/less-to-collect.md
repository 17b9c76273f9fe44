# The block cache shrinks, to give the garbage collector less to mark

**Problem.** Long runs held less than half of what short ones did, and their slow seconds were those of a collection. An
execution trace showed why: marking takes one of a node's four processors for its whole length, so a node that was 70% busy is
then saturated. What matters is the share of time spent marking, which is the length of a marking, times the rate of
allocation, over the room above the live heap. After seven minutes at 350,000 a second that share was over 2%, and the p99 has only 1% to give.

**What was marked.** Some 380,000 objects, 70% of them Pebble's block cache: three for each block, in linked lists, with more for
blocks that it only remembers. Most were read once, for a false alarm of an id filter.

| Change | Why |
|---|---|
| The block cache has 64 MiB and a thirty-second of the store, apart from the memtables | It had 384 MiB and a sixteenth, with them. Indexes and filters need no more, and the kernel keeps the rest. |
| Small parts of an id filter have twice the bits | A range's first filter grows through seven parts, and their false alarms add up. Reading the store for them fell from 3.4% of the CPU to 1.9%. |
| Confirmations, coasted appends, tables of holds and unsaved changes keep their memory | They were two fifths of all that was allocated. |
| A flush that we ask for lets Pebble's own end first | When they overlap, Pebble allocates a third memtable while every commit waits. A node allocated 19 in its first 350 s before, and 7 in its first 200 s after, the load included. What that does for the tail was not measured alone. |

On a shared Xeon VM, one run of nine minutes each, at 350,000 a second on 20 million keys. Both were profiled meanwhile, the first more heavily.

| | Live at the end | A collection every | Marking | Write p99 |
|---|--:|--:|--:|--:|
| `5a6a639` | 1,200 MB | 9 s | 145 to 255 ms | 32.4 ms |
| The first three changes | 750 MB | 24 s | 55 to 85 ms | 19.5 ms |

With all four, in alternating runs of two minutes at 800,000 a second on a quiet machine, the write p99 went from 36.9, 200.7 and
24.2 ms to 19.2, 51.5 and 19.7. The CPU a command did not change. **The cost** is 90 to 310 MiB more resident at the peak, still within `--memory`.

**Wrong guess:** that a smaller block cache would cost something when rows miss their own cache. With 36 million uniform keys and
2 GiB, one run each, 150,000 a second went from a write p99 of 25.7 ms and 60.6 µs to 11.5 ms and 55.6 µs. That was with the store in the page
cache; with it on disk the two were not compared.

**Not tried:** cgo, which takes the block cache off the heap altogether, and ends the pure Go build. The cache is now about two fifths
of what is marked.

## The router's lock

Through the Redis port, the slowest commands still took as long as the marking. The trace showed a dozen workers at a time waiting 12 to
17 ms for the router's lock, which each took once for every answer. After one holder had been preempted, Go handed the lock from waiter
to waiter in order, and each had first to find a processor. Now answers go on a pile, and only the one that finds it empty waits for the lock. The queue is gone
from the trace.

Collections were forced on one node every 2 s. These are the medians of the seven worst seconds' p99, in ms, in four alternating pairs at 220,000 to
240,000 a second, on a machine that was busy with other work:

| | | | | |
|---|--:|--:|--:|--:|
| A lock for each answer | 57 | 58 | 30 | 37 |
| The pile | 27 | 32 | 24 | 59 |

## What failed

Goroutines that the collector has stopped are left on its own processor, for 10 to 20 ms, unless another runs out of work and
takes them. Ours rarely do, since work that [gives way](the-tail.md) is found again through the poller. So we had such work sleep
for 25 µs first. In nine alternating pairs the same figure was better in three and worse in six, and the CPU a command was mostly 1 to 3% higher. It was not kept.
