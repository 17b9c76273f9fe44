# Open: a small disk with one large range counts as full with half of it free

**How it showed.** With no fault, 100 MiB in one range was overwritten again and again on disks of 400 MiB. Every range then refused writes, even when idle, with 180 MiB free. So it did with 430 MiB on disks of 1,200 MiB and `--split-size 1GiB`.

**Found by.** An independent attack on [the fix that keeps room for compactions](bug-one-range-wedges-full-disks.md), with which it came.

**Cause.** That room is as large as the range's runs, with the versions that have been overwritten, and it is asked for even while a compaction is using it. A disk that has once counted as full stays so until it is well clear.

**Why the fix stays.** Before it, such disks filled until no delete could free them. Now the room for that is there.

**Tried and failed.** Counting the kept room towards being well clear. The disks still came to rest just below the threshold, with 164 MiB free, in two runs of two. Not tried: merging away the overwritten versions when space is short.

**Test.** The last part of `TestADiskIsFullWhileItsLargestRangeCanStillBeCompacted` is expected to fail.
