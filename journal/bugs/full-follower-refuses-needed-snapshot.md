# A full follower refused a small snapshot, though its range could not do without it

**How it showed.** One disk of three had 75 MiB free of 1000, so its node declined entries, and the others trimmed their logs. Then another node died, or came back on an empty disk.
None of eight held carts could be sold until space was freed, and half of their ranges refused reads. The ranges were a few KB each. No answer was wrong.

**Found by.** An independent review of the core.

**Cause.** A full follower takes entries if their leader says that no majority can do without it. But it refused every snapshot that was no smaller than its state, whatever the leader said.

**Fix.** A replica notes what its leader last said, in an append or a heartbeat. A voter that is needed takes a snapshot on a full disk, if the whole of it, beside the old state, leaves half of the room for deletes and the ends of holds.
A tiny one may take more. No message has changed.

**Tried and failed.** Letting them go on until the reserve was exhausted. After a neighbour's death or mere restart, the snapshots of 250 ranges took it all, and none of 100,000 carts could be sold in ranges that were not behind.
Letting them take half on a disk of 400 MiB too, where that room is 10 MiB: up to 40,000 of those carts were then refused. So 12 MiB is always left, or all that a smaller disk has.

**Test.** `TestAFullFollowerTakesASnapshotOnlyIfItsRangeNeedsIt` fails without the fix. It also holds the limits: nothing is taken before it is needed, nor if it would leave too little for the ends of holds.
`TestNeededSnapshotsLeaveRoomForTheEndsOfHolds` holds the lines for a small disk and a large one.
On real processes all eight carts were sold at the first try, 8 s after either fault. Beside 250 ranges that were behind, 500,000 carts were sold in 8 s.

**Cost.** Such snapshots can take half of the room for the ends of holds, and tiny ones more, even if the neighbour only restarts. A range that does not fit in that still waits for space, as all do on a disk below 480 MiB that declines entries. So does one of which the node has no replica, since it [has missed the split](reboot-beside-missed-split.md).
