# A small disk with one large range counted as full with half of it free

**How it showed.** With no fault, 100 MiB in one range was overwritten again and again on disks of 400 MiB. Every range then refused writes, even when idle, with 180 MiB free. So it did with 430 MiB on disks of 1,200 MiB and `--split-size 1GiB`.

**Found by.** An independent attack on [the fix that keeps room for compactions](one-range-wedges-full-disks.md), with which it came.

**Cause.** That room was as large as the range's runs, with the versions that had been overwritten, and it was asked for even while a compaction was using it. A disk that has once counted as full stays so until it is well clear.

**Fix.** No room is kept for a range, since [a pass needs only that of one file](range-larger-than-room-left.md). Rows that have grown by an eighth, and have no room to be merged, get a pass, which drops
what was overwritten. And while a disk is not full, a merge that would make it so counts as having no room, unless it is under an eighth of the reserve.

**Test.** `TestOverwritesNeverFillADiskThatHasRoomForTheirRows`, with a mutant for each part, and `TestOverwritesNeitherFillTheRoomLeftNorMakeEverMoreFiles`. The first replaces the test that was expected to fail,
which only asked that a disk should cease to be full as soon as a compaction had ended. On real disks of 400 MiB, none of 7,980 writes was refused, where 7,420 of 8,000 had been.

**Cost.** A range that only grows, on such a disk, is rewritten for nothing after each eighth. The merge that this replaces wrote as much.

**Tried and failed.** Counting the kept room towards being well clear. The disks still came to rest just below the threshold, with 164 MiB free, in two runs of two.
