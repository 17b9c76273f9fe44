# Open: if something else takes the room that a range needs, deletes in it free no space

**How it showed.** In a test of the store alone. Half of a range's rows are deleted while the room left is less than the other half, and the files stay as they are.

**Found by.** Its developer, as what is left of [the disks that one range filled](bug-one-range-wedges-full-disks.md).

**Cause.** A deleted row's space comes back only when all its range's runs are merged, which needs room for all the rows that remain. A node keeps that room from its own writes,
but not from another program. Space then comes back when that program frees some, or when so much of a range is deleted that the rest fits.

An independent tester showed, once, that a large snapshot can take it too. That is admitted by the room that the node needs today, and not by what the new range will need.

**Why it is left.** A compaction that frees its inputs piece by piece needs runs of several files, which was not tried. No answer is wrong.

**Test.** `TestDeletesFreeSpaceInARangeThatIsLargerThanTheRoomLeft` is expected to fail.
