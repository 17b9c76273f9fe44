# Snapshots could take the whole reserve

**How it showed.** By reading. Until a disk counted as full, it took any number of snapshots of any size.

**Cause.** Only compactions drew on the quota.

**Fix.** A snapshot claims its room when it is offered, and its files draw on that claim. One that adds data must leave half of the reserve. One that is smaller than what it replaces may use the rest, as before.

**Test.** `TestSnapshotsLeaveHalfOfTheReserve` and `TestASnapshotWritesNoMoreThanItsRoom`. Each was seen to fail without its part of the fix.

**Cost.** A nearly full node refuses a snapshot that it would have taken, and that replica stays behind until there is room.

**Tried and failed.** Nothing.

**Found by.** An independent review.
