# On small disks that were filled through one range, deletes freed no space

**How it showed.** One client filled three disks of 400 MiB under one prefix, and deleted 30% of the keys. In four runs of six, on busy cores, every range still refused writes 45 to 60 s later.
Splitting the full range made it worse. [The first reproduction](deletes-free-no-space.md), on disks of 512 MiB, also failed in one run of four.

**Found by.** An independent attack on [the fix for splits that filled disks](split-fills-disk.md).

**Cause.** Nodes that were stuck were made to print their quota and their trees. That showed four things.

- A deleted row's space comes back only when all that remains of its range has been copied. That took up to 90 MiB, and a full disk of this size left compactions 45 to 60.
- A compaction was charged for the page that it had not ended, and again when it wrote that page. With rows of 20 KB it ran out of room near its end, twice a second, for as long as the disk stayed as it was.
- Runs could leave the journal only by the merge that their sizes called for, which might be of the whole range. So the journal grew, until it too had no room to shrink in.
- A full node's log kept 80 to 130 MiB that it no longer needed, until the next periodic flush.

**Fix.** The store says how much room its largest range needs, with the parts of a split that still share its file, or else its journal. What half of the reserve does not cover of that
is added to every threshold but the last, so the disk counts as full while it can still be compacted. A compaction is charged for what it writes.
Runs leave the journal by as large a merge as there is room for. A full node flushes at once while its log has more than two segments.

**Test.** `TestADiskIsFullWhileItsJournalCanStillBeCompacted`, `TestACompactionOfLargeRowsNeedsNoMoreRoomThanItWrites`,
`TestRunsLeaveTheJournalThoughTheirMergeHasNoRoom` and the scenario `full-disk-frees-its-log`.
On real processes, filled until they had refused writes for 14 s, 14 runs of 14 recovered, five of them after splits. Without the fix, one of four did.

**Cost.** A disk is full sooner. One of 400 MiB now takes 125 to 175 MiB under one prefix, where it took 190 to 225. With the default split size, one of 1.3 to 2.5 GiB gives up about 32 MiB,
and one of more than 3.2 GiB nothing. With a larger split size, a node keeps as much free as its largest range has. On a small disk, writes may also be refused while a large range is being compacted.

**Tried and failed.** The other three changes, without the room that is kept, left three runs of four stuck.

**Since then.** The room that was kept for a range [made small disks full](overwrites-fill-small-disk.md), and [could be taken by something else](range-larger-than-room-left.md).
Rows are now rewritten a file at a time, so room is kept only for the journal. That took away the cost above, and `TestTheRoomNeededIsThatOfTheLargestFamily`.
The first test is now `TestADiskIsFullWhileItsJournalCanStillBeCompacted`.
