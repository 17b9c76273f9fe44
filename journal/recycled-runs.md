# New runs take the buffers of replaced ones

## The problem

At high rates something stalled a node for about 60 ms every few seconds. We had argued that garbage could not matter: runs have no pointers, so
marking should be short. Then we traced a node of the shop, on two cores at 200,000 commands a second. It collected every 12 s, and each marking took
100 ms of a processor. It had only 240,000 objects, but on a virtual machine each costs a few misses of the cache and the TLB.

Of 980 MB of garbage in 24 s, runs in memory were 216, the largest part. They grow with the rate, as most of the rest need not.

## The options

| | Verdict |
|---|---|
| Runs outside the heap | Every holder would have to count its references exactly. One that forgot would leak, and one that was late would fault. |
| A `sync.Pool` for each size | It has no bound, and what it keeps counts as live, which a small node cannot afford after a flood. |
| **Bounded lists of buffers, in the heap** (chosen) | Whatever is in doubt is left to the collector. |

Only the last was built. Views, scans and merges already took references, which did nothing for a run in memory and now pin it. Look-ups take none,
so each batch of them is one section of an epoch. A recycled run loses its index, so a reader that comes too late panics.

## Figures

A store of 125 ranges and 1 GiB, a quarter of the shop's, in the third half minute of its saves:

| The lists' bound | MB of new buffers, for 330 MB of saves |
|---|--:|
| Nothing is recycled (scaled from 31 ranges) | 485 |
| 1/128 of the memory, and the longest list gives way | 182 |
| The same, and the list with the most bytes gives way | 174 |
| **1/64** | 116 |

So a quarter remains. Runs leave memory in waves, and their sizes do not match the next saves' at once. With the four ranges of `BenchmarkFortyMinutes`
the bound is less than one tree's runs, and almost nothing is recycled. Files' indexes, lists of layers and Pebble's buffers are still garbage too.

On the shop, with the bound of 1/128 and other stages' savings besides, collections came 21 s apart at 160,000 a second. That does not separate this change from those.
A marking still takes 70 to 80 ms. A run in memory is now one object fewer, but an open file is still about a dozen.
