# One full disk erased a range's history

**Found** by an independent review of storage. One disk of three filled, and some keys were deleted. A reader that kept up got `TRIMMED` about 138 times, and missed 275 of 1,185 events.

**Cause.** The follower had room for a snapshot only without the history, and said so. The leader then kept none for 15 s, past the floor of 10 s that binds a minority.

**Fix.** The refusal now counts as that member's having no room, and the one rule in `retention` decides. A member that the range needs can still take the history to nothing.

**Cost.** A follower that has no room even for 10 s of history stays behind until the writes slacken, or it is given room.

**Test.** `TestAFollowerThatRefusesASnapshotLeavesTheRangeTenSecondsOfHistory`.
