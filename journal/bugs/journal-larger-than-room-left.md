# A journal that is larger than all the room left gives none of its garbage back

**How it shows.** Only in a staged store, so far. Another program takes so much of a disk, and so suddenly, that less is free than lives in the journal, even once the ballast has gone.
Deletes are taken until the reserve is exhausted. If they free less than their deletions and ids take, the range then refuses even deletes. No answer is wrong.

**Found by.** Our own work. It is what is left of [the deletes on disks that were nearly full](deletes-wedge-squeezed-disk.md). A node no longer gets there by itself.

**Cause.** Pebble gives space back only by copying all that lives in it, and a run that leaves it takes as much room as it spares that copy.

**Tried and failed.** On paper, compacting a part at a time. Each flush makes a table that spans all the keys, so any part draws in the rest.
Refusing deletes at once would refuse the ends of holds, and the deletes of large values that do bring the room back. A ballast as large as the journal was not tried. It would help only if the other program then stopped.

**What to do.** Free some space on the disks.

**Test.** `TestAJournalThatIsLargerThanTheRoomLeftGivesSpaceBack` is expected to fail.

**Closed.** [The ballast grows with the journal](../headroom.md#the-ballast-holds-the-journals-room). The test has moved to `host`, where there is a ballast, and passes. A program that goes on writing still takes that room too.
