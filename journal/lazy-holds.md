# An expired hold leaves its row's count when the row is next used

**Problem.** At `a21dd54` a range found its due holds by [scanning all of them](spilled-holds.md), and could do so again and again while it applied entries.
An independent audit let two million holds fall due together on nodes of 256 MiB. Other writes took 4.4 s, the holds were 13 s late, memory reached 427 MiB,
and no problem was listed. The promise has since become only what a caller can see: a command that begins 2 s after a hold's ttl finds it expired.
That allows two designs without a scan, and we built both.

**Settling, which we kept.** A hold's receipt is dated with its expiry, so it expires without being written. A row knows when its first hold is due, and whoever
uses it later first *settles* it, which takes the expired holds out of its count. A row whose holds expire at different times has an index of quantities by time.
Expiries are rounded up to 100 ms, so that a hot key's index has at most ten entries a second.

A range's calendar makes it log an entry that only tells the time when a hold falls due, so that reads need not wait for one.
We considered logging the time on demand, when a read met an overdue row, and did not build that.

**An index by deadline (`9a3c8b5`), which we reverted.** Each range had a third tree, in order of expiry, key and id. Each entry expired up to 1,024 holds from its
front, rewriting their rows and receipts, and a leader with a backlog made an entry every 2 ms. After a split, each half skipped the other's holds until a merge dropped them.
It passed 500 seeds of the simulator, and neither design gave a wrong answer in `larch bench`. We tried only that pace.

The runs alternated, on new data, with three nodes of one core and 1 GiB. Other work shared the machine, and some of the generator's cores. Each figure is one run.

| | Settling | Index by deadline |
|---|--:|--:|
| **The shop**: 20 million keys, time scale 60, no standing holds | | |
| At 12,000/s: CPU µs a command | 181, 179 | 176, 175 |
| p99 of writes, ms | 5.3, 6.0 | 9.6, 8.6 |
| State on a node's disk, MiB | 137, 146 | 143, 138 |
| At 80,000/s: CPU µs a command; p99, ms | 31; 56 | 28.5; 170 |
| Offered 160,000/s: thousands answered a second | 120, 99, 93, 89 | 118, 147, 91, 79 |
| CPU µs a command | 18, 20, 18, 20 | 19, 16, 20, 22 |
| State on a node's disk, MiB | 288, 288, 292, 295 | 316, 325, 295, 292 |
| **1.5 million holds fall due** at about 65,000/s, in the shop at 10,000/s | | |
| Holds seen late | 0, 0 | 0, 0 |
| p99 of reads, ms | 4.1, 4.3 | 43, 48 |
| p99 of writes, ms | 36, 6.7 | 101, 163 |
| Peak memory, MiB | 639, 641 | 639, 635 |
| State on a node's disk, MiB | 168, 158 | 256, 238 |
| **The audit's two million at once**, on nodes of two cores and 256 MiB | | |
| Seconds until they were gone, of the 2 allowed | 0.7, 0.7 | 4.2, 3.8 |
| The slowest other write, s | 0.1, under 0.1 | 0.4, 0.3 |
| Peak memory, MiB | 165, 167 | 180, 173 |
| **Two keys with a million holds each**, due over 10 s and over 20 s, first used after 12 s | | |
| CPU of all nodes in those 12 s, in seconds | 0.8, 0.7 | 26, 24 |
| Holds that the first key still showed | 0, 0 | 90,052 and 331,328 |
| The first read of either key, ms | 0.6, 0.6 | up to 32, up to 89 |
| **A `RANGE` of 10,000 rows** with expired holds, ms | | with no backlog, one run |
| One hold in each row | 6 to 36 | 8 |
| Two, with different deadlines | 57 to 115 | 7 to 10 |
| The same, while the range takes writes | 98 to 489 | 7 to 11 |

**Why settling.** In the ordinary shop we could not tell the two apart: the index took 2% less CPU at the low rate and had the longer tail, and at saturation
runs of one design differed by more than the designs did. But the index must do work for every hold, on every replica, within 2 s of its deadline. Enough holds
therefore slow other commands or break the promise, and two million did both. Settling has nothing to do at the deadline.

**What it costs.**

- A scan searches the index of each overdue row that has one, and does so every time, since settling is saved only with a write. That is about ten times the cost of another row, and
  more while the range has unsaved ids, which each search looks through. One page made the range's writes wait 270 ms. A page now ends after 256 such rows (`1ab0031`).
  The longest wait was then 44 ms, and an undisturbed scan of them took 106 to 148 ms.
- Settling one key takes time for each tenth of a second in which it has holds. We timed a million holds on one replica with a simulated disk, when half were due.
  Spread over 15 minutes they took 0.2 ms, and over 28 hours, 41 ms. A read leaves the result in the cache, and a scan does not.
- The count of live holds in `larch status` is now an estimate.

**Wrong guess.** That a row which a request leaves as it was need not be saved. A test against a plain model found that replicas diverged when one hold replaced another
of the same quantity on a row with an index. The index changed, and the saved row, which was less settled than the one in the cache, did not.
