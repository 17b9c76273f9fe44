# Late compactions take longer turns, every write waits for them, and the pool gives way

## The problem

[Long carts that expired together](bugs/expiring-long-carts-overruns-memory.md) took nodes of 256 MiB to 113, 123 and 144% of their memory.
Refusing expiries had been tried, and had gained nothing. So we sampled each node's heap, journal and indexes twenty times a second, and logged every compaction.

Unless a row says otherwise, each figure is one run of three one-core nodes. The load shared their cores, and their folders were in memory.

| What the traces showed | Figures |
|---|---|
| The journal grew steadily for seconds, far past its limit, and then fell at once. | Up to 109 MiB, where writes stall at 64 |
| Its compactions were not long, and did not wait for the disk. They hardly ran. | 11 MB took 0.01 s at best, and 2.7 MB took 3 s in those spells |
| The live heap then reached the collector's ceiling, and collections took what was left of the core. | 30 to 40 a second |
| After ten such seconds, or a tenth beyond the ceiling, the limit was lifted to 140% of what was live. | From 196 MiB to 324 |
| The buffer pool kept its share all the while. | 32 MiB |

An urgent compaction took one step of 64 KiB, and then went to the back of Go's queue. There it waited behind tasks that run for up to 10 ms.
We had expected to find large merges that kept every worker from emptying the journal. There were none in those spells.

## What was built

Each row adds to the one before.

| Change | 20,000 carts | 46,000 to 60,000 carts | Values of 1 MiB, at 128 MiB |
|---|--:|--:|--:|
| Before | 113 to 144% | | 99 to 110% |
| **A compaction's turn grows with the journal's excess**, by a step for each 64th of its share, up to 64 | 102% | | |
| **Endings wait for a full journal**, and the history is kept. The pool gives way to what is resident. | | 116% | 102 to 106% |
| **The pool also gives way to the live heap's recent peak**, and the heap gets what it frees | 103% | 109% | 104, 114% |
| **The store's shares leave out the binary's 40 MiB** | 102, 103% | 105%, and once 151% | 93 to 103%, in eight runs |

The first change is the cure. The journal stayed below 47 MiB, so nothing had to be refused, and the stock was free after 49 to 62 s in place of 58 to 71.
A turn is counted in steps and not in time, since the simulator's clock stands still within a task. It is one step until the journal is an eighth over its share, so an ordinary node runs as it did.

The second is the bound for a disk that really is too slow. Writes that begin something are refused at twice the journal's share. Commits, releases, deletes and expiries
have an eighth of the share more, and then wait too, unless the disk is full. Followers already took no entries from the first of those limits.
We wrongly thought that enough for them: [one that has taken thousands of endings](bugs/replayed-endings-overrun-memory.md) now compacts as it applies.

With a peak that came and went, a pool that went only by what was resident grew back in between. The next peak then came faster than the pool could shrink.
That design also had a second, higher ceiling for a heap that had outgrown the first for ten seconds. The heap was collected without a pause meanwhile, so one ceiling that moves replaced both.

Other loads, at 256 MiB and before the last two changes:

| Load | Peak |
|---|--:|
| 2,900 carts of 256 keys of 1,000 bytes fall due together | 101% |
| 1.5 million single holds on 500,000 keys fall due together | 99% |
| 48 callers of long carts, 12 of values of 1 MiB, and a reader of the feed | 100% |
| The same, with one node paused half of the time | 101%. Before, it was 103%, and the reader was `TRIMMED`. |

## Not built

- **Have leaders' appliers wait for memory,** in place of refusing. Reads wait behind a range's entries, and would stop too.
- **Drop the history while compactions are behind,** as before. It halves what a write adds, and [costs every reader its place](bugs/history-gives-way.md).

## What it costs

- While a journal is over its share, a command can wait behind turns of some milliseconds, where it waited behind one step. The shop's p99 at full size was not measured again.
- Where the history used to be dropped, writes are refused until the compactions catch up. No run above came to that at 256 MiB.
- The store's shares are smaller by a sixth at 256 MiB, and by a hundredth at 4 GiB. In 20 s at 128 MiB, 1,640 to 1,660 large values were stored, and 1,280 to 1,380 before.
- The pool begins to shrink once 61% of 256 MiB is live, or 64% of 4 GiB. More look-ups then read their files.

## What stays

From about 50,000 such carts on 256 MiB, the indexes and filters that the expiries need no longer fit their share, and are read again and again.
Heap profiles then had up to 75 MiB of indexes where the cache counted 42. By reading, a batch of look-ups keeps those that it began with, while it reads others in.
Runs in memory likewise took up to 56 MiB where the journal counted about 30; who held those was not traced.
The live heap then stays near 180 MiB, which is the most that the highest ceiling has room for. In one run of two it stayed above that, the limit was lifted, and [a node reached 151%](bugs/indexes-that-do-not-fit-overrun-memory.md).
Ten times the carts were not run.
