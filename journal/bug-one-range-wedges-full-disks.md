# Open: on small disks that were filled through one range, deletes can free no space

**How it showed.** One client filled three disks of 400 MiB under one prefix, and deleted 30% of the keys. In four runs of six, on busy cores, every range still refused writes 45 to 60 s later.
Splitting the full range made it worse, and once even deletes were refused. It did not show over 20 ranges, nor in one run each on disks of 700 and 1,000 MiB.
[The first reproduction](bug-deletes-free-no-space.md), on disks of 512 MiB, also failed in one run of four.

**Found by.** An independent attack on [the fix for splits that filled disks](bug-split-fills-disk.md).

**Cause.** By reading; the test shows the first half. A deleted row's space comes back only when all its range's runs are merged, which needs room for all the rows that remain. A range may have 128 MiB,
and so may the parts of a split that still share files, but a full disk of this size has only 80 to 100 MiB left. And while runs cannot leave the journal, that grows, and needs room of its own to shrink.

**Why it is left.** No small fix was found, and none was tried. A compaction that frees its inputs piece by piece needs runs of several files. A split size that shrinks with the disk must act long before
the disk is full, since a split needs the same room, and it would not mend the journal's part. No answer is wrong.

**Test.** `TestDeletesFreeSpaceInARangeThatIsLargerThanTheRoomLeft` is expected to fail.
