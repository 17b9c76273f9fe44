# A day of ids is kept whole, and its filters go first when memory is short

The id window went from ten minutes to a day. A range of the fleet then has 713,000 ids beside its 1.8 million rows, and the ids are three times
the size of the rows. Nearly every look-up is for an id that is new, so it must be ruled out in every run.
With the store as it was, a node's 500 ranges would have needed 1.7 GB of indexes and filters, and their share of 4 GiB is 512 MiB.
Beyond that share whole indexes are evicted, and a write waits while one is read again.

## How to store them

Four of the fleet's ranges, with four simulated days of ids and their files in the page cache. Times varied up to twofold.
[The patch](patches/ids-as-digests.patch), for 950f4fe, has the experiment and the design that lost. Each row adds to the one above.

| | MB a range | Index and filters, KB | Bytes written an id | Saves and merges, µs an id | A new id's look-up, µs |
|---|--:|--:|--:|--:|--:|
| Ten minutes | 0.8 | 52 | 90 | 3.0 | 1.4 |
| A day | 47 | 3,350 | 240 | 4.0 | 4.1 |
| **Merged as rows are, with 4 KB pages** | 36 | 1,990 | 460 | 5.1 | 4.8 |
| **No filter on the oldest run** | 34 | 335 | 490 | 5.7 | 10 |
| 96-bit digests in place of names | 27 | 274 | 370 | 8.0 | 8.3 |

Digests save a fifth of the disk, and need another tree for the names of holds. We keep ids whole.

The first plan was to decide, when a run is written, whether it gets a filter. But a node can restart with less memory, or be given more ranges,
and an idle range would keep the wrong choice for a day. So every file has its filter, at 2 bytes an id on disk, and the cache of indexes decides.
It drops the filters of the oldest ids before any index. A node thus lies anywhere between the two bold rows. A dropped filter comes back when its run is next rewritten.

## One hot key

Three million ids of one key, in about 40 files, with 100 live holds among them. `go test ./internal/storage/statedb -run NONE -bench HotKey`, three runs, on busy cores.

| Change, by itself | Without | With |
|---|--:|--:|
| A look-up finds its file of a run by binary search | 1.6 to 2.4 µs | 0.65 to 0.72 µs |
| The filters are in memory (7.4 MB in all, against 1.2) | 4.1 to 5.2 µs | 0.65 to 0.72 µs |
| A listing of holds passes over pages that have only old timestamps | 122 to 149 ms | 0.65 to 0.72 ms |

We had meant to pass over whole runs that have no live hold. One long hold would have defeated that, and the oldest run takes in live holds whenever it is rewritten.
So the index has a timestamp for each page, at 4 bytes. A page that is passed over may hide an older record of a hold that has ended, so each hold
is checked against the newer files. At first every pair that was read was so checked, and the listing took 7 to 11 ms.

## The shop

Three nodes, each with all of 80 ranges: 144 million rows, and 57 million ids that `larch bench --extra-ids` made. That is the fleet's density for a range,
and a sixth of it for a node, which is what the disk allowed. `--memory` was 640 MiB, the same part of 4 GiB. Splits for heat were off.
The ids were made in 13 minutes, and by deliveries and till sales alone, so they are spread more evenly than a real day's.
"Few ids" is the same cluster after they had been forgotten. "Evicted" means that the pages of all the runs, rows too, were dropped from the page cache every second.

Each line is one trial of 40 s, after 15 s. **The nodes and the generator shared four cores of a machine whose load average was 80 to 315 on 32.
The latencies mostly measure that,** and the trials were not alternated. CPU is that of all three nodes. No answer was wrong.

| Commands/s | Ids | Pages | CPU, µs a command | Peak MiB a node | Indexes and filters, MB | Reads that waited for the disk, in 100 look-ups | Write p50, p99, ms |
|--:|---|---|--:|--:|--:|--:|---|
| 10,000 | few | left | 172 | 509 | 31 | 0.1 | 5, 39 |
| | a day | left | 202 | 517 | 79 | 0.3 | 6, 29 |
| | few | evicted | 206 | 515 | 33 | 8.5 | 5, 33 |
| | a day | evicted | 215 | 533 | 84 | 10.0 | 9, 49 |
| | a day, 2 GiB | left | 209 | 1,767 | 179 | 0.4 | 3, 16 |
| | a day, 2 GiB | evicted | 204 | 1,300 | 177 | 10.3 | 7, 75 |
| 30,000 | few | left | 51 | 474 | 31 | 0.0 | 32, 313 |
| | a day | left | 65 | 530 | 84 | 0.6 | 42, 218 |
| | few | evicted | 63 | 467 | 31 | 2.6 | overloaded: 26,000/s answered |
| | a day | evicted | 85 | 532 | 82 | 3.8 | overloaded: 23,000/s answered |

- **CPU.** At 30,000 a second, which gives a node the writes of one of the fleet's 120, a day's ids cost 0.14 of a core a node, or 27% more. The estimate had been 0.05.
  It had left out the prefetch. In one node's profile that took 14%, and the look-ups themselves went from 1.7% to 6.4%. That trial followed an evicted one, so many prefetches started a read.
  One that finds its page cached does the look-up's work a second time, which is the obvious thing to improve.
- **Memory.** All the indexes and filters would take 179 MB. They stayed within their share of 84, with about a quarter of the filters.
- **Disk.** 2.55 GB a node beside 0.96 of rows: 45 bytes an id, and 32 MB a range. For 500 ranges that is 16 GB.
- **A rebuild** of an emptied node, without traffic, took 59 s and 38 s of its CPU, against 24 and 18.
- **Forgetting.** After `larch config set id-window 1s`, all 57 million were gone in 21 s.

Not measured: a run long enough for ids to be forgotten as fast as they come, or for most ranges to rewrite their oldest run, which each does about every three hours.

Prefetching is on while the store misses the page cache. It went by the reads that had waited, so for ids it would have turned itself off as soon as it worked.
It now counts the reads that were left to the kernel too.

## What counts toward a split

Rows, live holds and open carts. Settled ids follow the last day's traffic, and would leave a sale's ranges in splinters.
They still count when replicas are placed and moved. The price is that only the splits for heat bound a range's ids.

## The warning

The rate times the window is a poor alarm by itself: a minute's benchmark on a laptop would raise it. A fixed delay is no better, since a small disk
fills before it ends. So a rate is believed once it has lasted for a fiftieth of the time that it would take to fill the disk, or for an hour.
In the tests of package `forecast` that leaves over 95% of the time to act, on disks of 1 GB to 8 TB. It is a warning and not a problem, since no command is yet refused.
It knows nothing of the time of day, so a long peak can raise it though the day's mean would fit.

On three file systems of 200 MiB in memory, ids of 128 bytes raised the warning after 3 s, with "as little as 18 s" left, and filled them after 29 s.
All of 40,000 live holds could still be committed. With the window then set to 5 s, writes were taken again 16 s later.
