# An aged node's tail comes from collections and bursts of expiries

> Figures and changes after `d5ea168d` on this page are of code that did not land: see [the patch](patches/unlanded-speed-work.patch).

## The problem

Short trials held a million commands a second, and [the long run](three-times-the-rate.md) missed half of that. So we offered the shop 650,000 a second for 17 minutes,
on 900 million rows a node, and then went on at 550,000 with the same store. Five other cores were compiling and testing throughout.

| Minute | The usual two seconds' p99 of writes, ms | CPU µs a command | Look-ups that missed the pool | Live holds |
|--:|--:|--:|--:|--:|
| 1 | 18 | 11.7 | 1% | 2 million |
| 5 | 22 | 13.9 | 6% | 8 million |
| 7 | 23 | 14.7 | 7% | 10 million |
| 17, after two rounds of restarts | 43 | 16.6 | 9% | 14 million |

To compare changes on a store of that age, each had a bit in a word that the nodes mapped from a file. A script chose the bits afresh every two seconds, in random order.
That cancels drift, but flatters whatever puts work off until another's turn. The machine also slowed as the hour went on: a marking took 100 ms at first, and 160 at the end.
So compare only within a sitting.

## What a collection costs

We had thought that marking takes a quarter of a node. A profile of twelve forced collections showed 1.5 CPU-seconds in the marker, and **1.15 more in write barriers**.
Each pointer that is written meanwhile is looked up in the heap's tables, and a miss of the cache costs 350 to 430 ns on this VM. Even advancing a cursor's slice is such a write.
So for 130 ms the node has half its capacity, and it then takes some hundreds more to catch up. Nothing that we tried made a collection cheap. They can only be made rare.

## What was kept

| Change | By itself |
|---|---|
| The pages that are read ahead for expiries are recycled | Their buffer was dropped and grown again after each burst. That was 10 of the node's 29 MB of garbage a second. |
| The heap gets room for half as much again, up to 768 MiB | 650 MB of garbage between collections, for 420. With the change above they come every 40 s, for 22. The buffer pool gives up that memory. |
| Ranges take turns to settle their expiries | Holds expire at the end of each 100 ms, and all ranges settled them at once. In eight turns each at 500,000, the median p99 of writes was 44 ms with it and 60 without. |
| A memtable finds a row's names by a hash | That search fell from 1.8% of the CPU to 0.9%, in two profiles at different rates. |
| A scan allocates no bounds and no list of runs | 1 MB of garbage a second, by the earlier profile. |

Expiries begin only in the sixteenth minute, which is why no shorter run had shown the first or the third.

## What lost

A trace showed all four processors taken for 78% of the time, while only 3.2 cores were used. The log's sync kept a processor for 46% of the time, and other syncs for 13%.
That looked like 15% more capacity for nothing. **It was the opposite.** A goroutine that has given its processor up returns through Go's global queue,
which a busy processor seldom reads. A sync's p90 went from 1.1 ms to 5.3. Keeping the processor is the only priority that Go offers.

Each row is the median of six to eight turns. [One patch](patches/scheduling-for-the-tail.patch) has all of these, by their bits.

| At 650,000, in minute 10 | Median write, ms | Its p99 |
|---|--:|--:|
| No change | 10.6 | 21 |
| The log's sync gives up its processor (bit 0) | 12.8 | 32 |
| So do all syncs (0, 1) | 16.3 | 32 |
| The log syncs by Linux's AIO, and hears of it through the poller (1, 2) | 16.0 | 30 |
| Five processors on four cores (3) | 12.2 | 29 |

| At 550,000, in minute 19 | | |
|---|--:|--:|
| No change | 11.4 | 27 |
| A pool wakes no worker while another is yielding (8) | 10.9 | 24; in a later sitting 62, against 44 |
| Workers also yield as they wake, and let the sockets' readers go first (8, 9, 11) | 10.8 | 34 |
| They also yield between a batch's stages (8, 9, 11, 12, 15) | 11.6 | 29 |
| Batches of half or a third of the size (7, 10) | 10.9 | 27 |
| A round begins later after the clients' writes (6) | 12.2 | 26 |

Two more were better in one sitting, and no better than its noise in the next: rounds of 4 ms (37 against 44, then 40 against 44), and low-priority work that yields for 12 ms (33 against 44, then 53 against 44).
They are the first to try on a quieter machine.

| With a collection forced on one node in each turn | The p99 of writes, ms |
|---|--:|
| No change | 89 |
| Low-priority work pauses during the marking (14) | 91 |
| With the yields above too | 79 |
| In a later sitting, no change | 134 |
| **All** work pauses for up to 70 ms, so that four processors mark and no barrier runs (18) | 103 |

We expected that last one to end a marking in 35 ms. It took 58 to 78.

## What is left

- The other 16 MB of garbage a second has no source above a tenth. The largest are lists of layers, stacks of runs, and the headers of runs in memory.
- A write costs its leader's apply workers 20 µs once holds expire, and nearly half of that is look-ups. A quarter is settling the rows whose holds expire at different times,
  since that scan reads a page of every file of ids. A tree of its own for that index would be small enough to stay in memory.
