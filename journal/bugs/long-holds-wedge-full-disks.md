# Holds that ended freed no space, if their range's ids were larger than the room left

**How it showed.** Day-long holds on one product filled three disks of 300 MiB. Releasing them freed nothing and used up the reserve. Then every write was refused, `STOCK.RELEASE` and `STOCK.COMMIT` too, until the holds had expired.

**Found by.** An independent review.

**Cause.** Only [the rows were rewritten a file at a time](range-larger-than-room-left.md), since ids are forgotten in time. But a long hold is not, and the record of its end must stay for as long as it hides that hold. Only a merge of all the runs dropped both.

**Fix.** The runs of ids are cut into files too, and have passes. A forgotten id counts there as a deletion, and goes once no older run has its name.

**Test.** `TestHoldsThatEndFreeSpaceThoughTheirRangeIsLargerThanTheRoomLeft`. The test against a model, and the seeds that end in 7, now run passes of ids.
In the review's case, on real disks, the releases went on, and all writes were taken again after 40 s.

**Cost.** A look-up of a new id tests a filter for each 4 MiB of its range's ids. With 32 such files that took 1.5 µs, against 0.35 µs with one, on busy cores.
Once the reserve is exhausted, the ends of holds are still refused for up to two id windows at a time, until those before them have been forgotten.
