# A leader answered from a page that had been damaged in its memory

**Found by.** It was a known issue, since [followers execute every entry](damaged-leader-row-spreads.md).

**How it showed.** The leader gave wrong counts until a checksum outvoted it. On a quiet range that took ten minutes at best.

**Cause.** A page was checked as it came from its file, and then stayed in the buffer pool for days. Runs in memory had checksums too, which nothing read, so a compaction gave their damage a valid one.

**Fix.** Every look-up and merge checks the page that it reads. A bad copy in the pool is passed over for the file. A bad run in memory is corruption, as a bad file is.

**Cost.** `BenchmarkLookUp/pool`, in ns a look-up, with the builds in turn on three cores of a busy machine:

| Look-ups together | Before | After |
|--:|---|---|
| 1 | 1,382, 1,234, 1,509 | 1,694, 1,582, 1,362 |
| 8 | 613, 530, 666 | 823, 660, 658 |
| 64 | 444, 463, 550 | 701, 626, 742 |

**What is left.** These have no checksum in memory: the rows that have changed since a range's last save, the indexes and filters that lead to a page, and a row on its way from its page to a socket.
The first two could get one. The last cannot be closed, since some check is the last:

| The history that goes wrong | The one that looks the same |
|---|---|
| A count of 5 passes its last check. A bit then flips in the reply, which says 7. | Nothing flips, and the reply says 5. |

Every byte that any node reads afterwards is the same in both. A vote of the replicas on each answer would only move that last moment, and cost a round trip for every read. Memory with ECC is the remedy.

**Test.** `TestAPageThatIsDamagedInMemoryGivesNoValue`. On real processes, we changed a byte of every copy of a saved value in a leader's memory. 377cd68f answered with the changed value, and this build with the right one.
