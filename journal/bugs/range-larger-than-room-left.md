# If something else took the room that a range needed, deletes in it freed no space

**How it showed.** Half of a range's rows were deleted while the room left was less than the other half, and the files stayed as they were. Another program could take that room, and so could a large snapshot.

**Found by.** Our own work, as what was left of [the disks that one range filled](one-range-wedges-full-disks.md). An independent review showed the snapshot.

**Cause.** A deleted row's space came back only when all its range's runs were merged, which needs room for all the rows that remain.

**Fix.** A run of the rows is cut into files of 4 MiB, whether a merge or a snapshot writes it. Where there is no room for the merge, a *pass* rewrites each file by itself, without the pairs that
a newer run hides or another range owns. No step changes what the tree holds, so each is an ordinary compaction with one commit point. The parts of a split rewrite a file that they share together.

**Test.** `TestDeletesFreeSpaceInARangeThatIsLargerThanTheRoomLeft`, `TestThePartsOfASplitFreeSpaceThoughTheirParentIsLargerThanTheRoomLeft` and the mutant `rows-in-one-file`.
The tests against a model and of a crash at each use of the disk now run passes too, and so do the simulator's seeds that end in 7. Three of the first 30 of those catch `pass-drops-needed-deletions`. The first test's range now has sixteen files, and is left half of the room that it was.
On real disks of 600 MiB, another program left 87 MiB free beside 250 MiB under one prefix. Writes were taken again as soon as half of the keys had been deleted, also after 40 splits. Without the fix, they were still refused 40 s later.

**Cost.** One more file, with its two syncs, for each 4 MiB of rows. A look-up compares its key with the bounds of each file in turn, and a pass looks each pair up in the newer runs. Neither was timed.

A file's index ends with its first and last keys, and several files may have one number in their tree. That is [disk format 7](formats-changed-unannounced.md). A pass needs 4 MiB beyond what is left for the log.

**Tried and failed.** On paper, a merge that frees its inputs as it goes. An input that it has half passed needs a bound of its own on disk, or a row that was deleted comes back.
