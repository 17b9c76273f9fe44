# Holds spill to the store, and a scan brings them back to expire

**Problem.** Every live hold was in memory, and a node refused all reserves at 1.3 to 1.4 million of them. The shop keeps 23 holds alive for each command a second.
The table was also rebuilt in one pause when it grew or shrank.

Holds were already saved in the store, in key order, so that they follow their keys through splits. What had to leave memory was the means to find one by name, and by deadline.

| Option | |
|---|---|
| A second index in the store, by deadline | Not built. It doubles the writes of every hold, and is not in key order, so a split would have to read and divide it. |
| Expire a hold when its key is next used | Not built. The contract says that a hold expires within 2 s, even if nothing touches its range. |
| Keep only a bound on the earliest deadline, and scan when it draws near (`05d073d`) | Chosen. |

A range keeps as many holds in memory as its share allows, and forgets those that were made first: most carts are paid for soon or never. A filter of the forgotten names spares each new id a look-up.
Ten seconds before the first of them can be due, a scan of the range's holds brings back those of the next two minutes. It runs beside the range's commands.

Which holds are in memory differs between replicas, so the order in which they expire must not depend on it. An entry expires every hold that is due by its time, and if there are too many it stops only between two deadlines.

The table in memory is a linear hash table, which grows by one bucket at a time, in pages that the collector need not read.

The cost is that a range with many spilled holds reads them all about every two minutes, and once after a restart. [Performance](shop-on-vms.md#twenty-million-holds) has the measurement.

**Wrong guess.** That a hold costs a fixed number of bytes. Names may be over a kilobyte, and the first budget did not count them (`e07fb05`).

**Superseded.** Holds are now [stored as ids are, and settled when their row is used](lazy-holds.md). Nothing spills, and nothing scans.
