# A replica that was removed to make room for itself did not always get that room

**How it showed.** Another program had nearly filled a disk of 400 MiB. A replica there [was removed, to be sent anew](no-room-for-snapshot.md), and a second range caught up into the room that it freed.
The first stayed at two voters, in two runs of three, so that with one more node stopped it refused even reads. Before that fix the stale replica would have gone on confirming reads. No answer was wrong.

Under heavy writes, a range that took half of such a disk was also removed and sent again every ten seconds, in one run, and never voted.

**Found by.** An independent attack on that fix, with which it came.

**Cause.** Nothing claimed the room between the removal and the new replica's first vote.

**Fix.** The node keeps the snapshot's size, and an eighth more to catch up in, from the erasure until the range has its voters again (`host`'s `rebuilds`). To all other ranges the disk is as full as if the snapshot had come.
Its heartbeats name the range that it awaits, so that this one is offered to it though it is full. That range's snapshot and entries may draw on the reserve until it is exhausted.
A replica whose snapshot is larger than its state does not ask to be removed while another is being rebuilt.

**Test.** `TestAFollowerThatIsReplacedKeepsTheRoomThatItHasFreed` fails without the fix, both when the second range catches up by entries and when it takes a snapshot. `TestRoomIsNotKeptForEverForAReplicaThatDoesNotCome` holds its limit.
On real disks, with ranges of 80 and 86 MiB and room for one, the first stayed at two voters without the fix, and refused reads once another node was stopped. With it, the first had three voters and answered. The second kept its third voter, which stayed behind for want of room.

**Cost.** A range's id in each heartbeat, in wire format 9. The node's other ranges catch up later, and it may count as full meanwhile.

The room is kept only from the node's own ranges, and not from entries that one of them cannot commit without this node. It is given up at a restart, or after a minute and a second for each MiB in which nothing has come.
If the room goes in one of those ways, or to another program, the disk is too small for the replica, and the range has a voter fewer until that is mended.

**Tried and failed.** On paper, declining other ranges' entries without counting as full. Their leaders would not know, and a range that needed this node would wait.

**Since then** such a follower is no longer removed: it [erases its state in place](../headroom.md), and the tests have changed with that.
