# On tight disks, snapshots were outdated as they arrived

**How it showed.** With disks 83% used, a node that stopped for 15 s took 39 to 82 snapshots for 8 ranges, and had not caught up after a minute.

**Found by.** An independent review of storage.

**Cause.** With under two reserves free, the log's budget was zero. A log over its budget kept nothing for any follower.

**Fix.** Such a log gives up only the followers that are away, full or stalled. For the others it may grow to just short of filling the disk. The node now takes 8 snapshots, in 8 s.

**Cost.** Writes still come first. Within an eighth of a reserve of being full, a disk keeps no log for followers, and snapshots can be repeated as before.

**Tests.** `TestAFollowerCatchesUpOnTightDisks`.
