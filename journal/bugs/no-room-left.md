# Disks that were all but full repeated snapshots, and full ones kept their ranges

**Found by.** Independent reviews of disks.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One range took four snapshots, with 40 MiB free beyond the reserves. | The log had no room for the writes made meanwhile. | The disk lends its log three eighths of its reserve until the follower has caught up. | `TestAFollowerCatchesUpOnDisksThatAreAllButFull` |
| After three nodes were added to three full ones, 6 to 9 of 20 ranges refused writes for good. | Balancing evens out what nodes hold, and not their room. | A range whose majority is full is repaired onto a copyset with room. | `TestRangesLeaveFullDisksForNodesThatAreAdded` |
| A node that kept a dismissed replica filled its disk with log. | Only running replicas and orphans left old segments. | Dismissed and stranded ones are trimmed and carried too. | `TestADismissedReplicaThatIsKeptDoesNotPinItsNodesLog` |

**What failed.** At first a log was carried while its last entries still waited to be applied, and their segment went. One seed in 600 crashed so.
`TestADismissedReplicasEntriesStayInPlaceUntilTheyAreApplied` has that race.

**Cost.** During a loan, a disk counts as full only at five eighths of its reserve. Writes that outrun even the loan still outdate a snapshot.

**Still open.** With the reserves gone, deletes and sales are refused. To confirm one that is on no majority's disks would lose it at a power cut, and no reserve is safe from another program.
A voter whose disk cannot hold its range stays behind, and one whose state may be a write's second copy [does not erase it](../headroom.md).
We tried moving a range off one full voter that is behind, while its majority has room. As soon as that node had room, balancing filled it again: members changed 251 times a minute,
and it still lagged. That would need balancing to know each node's room, and not only whether it has any.
`TestHoldsEndThoughTheReserveIsGone`, `TestRangesLeaveAFullVoterThatIsBehindAndComeToRest` and `TestAVoterWhoseDiskIsTooSmallForItsRangeCatchesUp` are expected to fail.
