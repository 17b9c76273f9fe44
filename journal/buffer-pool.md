# A leader keeps its pages in a buffer pool, and finds rows in batches

**Problem.** Finding rows was the largest stage of the shop, at about 7.8 µs of a command's 38.7, and ids took 4.4 more. Two look-ups in five missed the row cache.
Each of those tested several filters, searched an index, made a `preadv2`, checked a checksum and scanned a page, one cache miss after another.
A cached row took 60 bytes, and a packed one takes under 7. So all 300 million rows that a node leads would fit in twice the memory that held 17 million.

All figures are from one shared VM of 2.6 GHz, and are single trials unless they give a range. Its speed varied by a third from minute to minute.

## Where the pages are

[This program](patches/page-sources.patch) reaches random pages of 1,000 bytes among 1 GB of cached files, 32 at a time. These are three trials.

| | ns a page | |
|---|--:|---|
| `preadv2`, and the checksum | 2,720 to 2,990 | What we had. In a busy node a miss took about 11 µs in all, since the kernel's structures are cold too. |
| `io_uring`, and the checksum | 2,740 to 2,850 | Entering the kernel was never the cost. |
| Mapped, after asking `mincore` | 1,330 to 1,650 | The kernel can still take the page before it is read. |
| Mapped, without asking | 300 to 470 | A fault holds a processor. Mapped pages count as resident, and must be verified at each use. |
| **Huge pages of our own: a directory and one block** | 110 to 140 | Chosen. |

Locking mapped pages would make their residency known. But that needs a privilege, and takes the same memory as a pool.

## What each part gained

| Change, by itself | Without | With | Measured by |
|---|--:|--:|---|
| The pool, one key at a time | 4.7 to 5.2 µs | 2.2 to 2.4 | `BenchmarkLookUp` in `statedb`, two runs |
| Batches of 8 to 64, without the pool | 4.7 to 5.2 | 2.5 to 4.3 | the same |
| Both | 4.7 to 5.2 | 0.7 to 1.1 | the same |
| A directory of five restarts in a page | 615 ns | 325 | `BenchmarkDirectory` in `page` |
| Comparing a pair's digits as one word | 325 | 146 | the same |
| Making a directory without rebuilding keys | 4.0 µs a page | 1.3 | the same |

In the shop at 300,000 a second on three nodes of four cores, a read's look-up then took 0.9 µs, and 0.7% of look-ups missed the pool.
All of a write's look-ups took 6.8 µs, which includes the first touches of its memtables. That is 2.4 µs a command, and **misses the budget of 1.8, and of 0.6 a look-up.**
The largest part is now the prefetch instructions themselves, at about 50 ns each. We take that for walks of two page tables, but the VM has no counters to show it.
So the next gain lies in touching less: one filter for all of a tree's runs in memory would save about 0.15 µs a command, by our estimate.

The directory is made when a page enters the pool. So the disk format is unchanged, old files are as fast as new ones, and followers pay nothing.

## The row cache is gone

It also served to show readers the rows that had changed since the last save. A leader now copies those into a small table, which readers probe without a lock.
We considered letting them read the memtable. That would have put atomic stores on the followers' path, and tied the reuse of its memory to the readers.
Nothing is filled by a reader any longer, so the rules that kept a late look-up from caching a stale row went too.

## Eviction

The pool is a log of segments, and evicts the oldest. Readers thus write nothing, and a busy page costs one miss for each turn of the log.
We took four ranges through the 40 minutes at 750,000 a second, with their share of the pool, by adding reads to `BenchmarkFortyMinutes`.
These are the pages read from files for 100 commands, in the last ten minutes.

| | A pool of 2,200 MiB | 1,800 MiB |
|---|--:|--:|
| One log for rows and ids | 18.8 | 21.5 |
| No ids in the pool | 11.9 | 16.7 |
| **A log for each, and ids give way** | 9.5 | not run |

Of the 9.5, reads had 1.1. The rest are mostly the pages of holds that were made minutes before, so the long run will cost perhaps 0.8 µs a command more than a short one.
The indexes and filters of the ranges that a node leads reached 437 MiB. Those of followers are dropped when they are idle, and their share rose from an eighth to a sixth.

## Memory

The shares in the heap can add up to two thirds of `--memory`, and the rows need over half. So the heap lends the pool what it does not need,
and the pool gives way within 20 ms when the process passes `--memory`. The price is more frequent collections, since the heap grows by only half of what is live.
Under the shop and a flood of values of 500 KB, a node of 4,096 MiB peaked at 4,120, and its pool gave back 100 MiB.

## Cold starts

At 300,000 a second, a restarted cluster refused commands for 6 s. Its p99 for writes was 56 ms just after 10 s, and first under 20 after 14, so **the goal of 10 s is missed.**
The files were mostly in the kernel's cache, so a cold disk would be slower. The time goes on merging the journal's runs, and on fresh memory:
this VM's host supplies that at first touch, for 3 to 4 s of CPU a gigabyte, against 0.05 for memory that it has supplied before.
Nodes of two cores that were nearly saturated, at 130,000 a second, needed 28 s to fill their pools. Toward the end of that, a read's look-up took 2.7 µs.

## Elsewhere

Three nodes of two cores took turns with 950f4fe, twice each. The new build also had the day's other changes, and keeps a history, so these are not the pool's alone.

| Seconds | 950f4fe | Now |
|---|--:|--:|
| Loading 12 million rows | 16.5, 14.8 | 11.8, 16.6 |
| Exporting them | 22.1, 23.5 | 23.8, 24.8 |
| Writing 12,000 values of 20 KB | 4.6, 4.2 | 5.4, 5.2 |
| Reading them | 1.8, 0.6 | 0.6, 0.6 |

## Wrong guesses

- That the warm-up should yield to commands. A busy node then loaded 40 MB a second, and stayed busy because its look-ups missed.
- That a tree has about seven runs. After a restart many had over a hundred, one for each save in the journal, and their filters were half of a look-up. Such a tree now goes to a file.
- That admitting the pages of ids would be neutral. We had worked it out, and it raised the misses by over half.
- That cleaning a segment needed no spare one. It then evicted live pages, which a test caught.
