# A burst of deletes on full disks took the room that was needed to compact them

**How it showed.** With no fault, disks of 400 MiB were filled, partly with keys of 400 bytes, and one client deleted those. In two runs of five, one or two nodes were left with 20 MiB or less for good.
Where another program had left the disks about 40 MiB, it showed in both runs, and the range took no more deletes.

**Found by.** An independent attack on the fixes of the store.

**Cause.** A delete takes room, for its deletion and its id, before it frees any. [The room that was kept for a range](overwrites-fill-small-disk.md) had hidden four things.

- Deletes were taken down to the floor, but compactions stop at twice that.
- A leader logged deletes that its followers then declined. No entry that tells the time could pass those, so no id was forgotten.
- Runs that left the journal could take the whole quota, and give nothing back until Pebble had been compacted, for which there was then no room.
- Compactions yielded to commands until the journal was short of memory, though it had long been short of disk.

**Fix.** The reserve counts as exhausted at three times the floor. A leader refuses every write once no majority is above that, and does not call on an exhausted follower while the others suffice.
Followers still take what is under way, down to the floor. Runs that leave the journal spare the last of the quota, and compactions are urgent once the journal is over its budget.

**Test.** The scenario `full-followers-keep-time`, `TestDeletesStopWhileThereIsRoomToCompactThem` and `TestCompactionsAreUrgentBeforeTheJournalOutgrowsTheRoomLeft`.
On real disks that were left 36, 40 and 44 MiB, a client that repeated refused deletes freed rows in all three runs. One ended well, one was slow, and in the one with 36 MiB [two disks stayed exhausted](deletes-wedge-squeezed-disk.md).

**Cost.** Deletes and the ends of holds are refused with up to 36 MiB free, where it was 16; the floor is now at most 12 MiB, to keep that low. A node that is short of disk compacts at the expense of commands sooner.

A follower that something else takes below the floor, with an entry on its way, still stops its range's time if the range needs it, until it is given room.

**Tried and failed.** Having followers decline at the higher threshold too. Three runs of four stuck with room to spare, which is how the stopped clock was found.
