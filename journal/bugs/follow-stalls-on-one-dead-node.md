# A following backup stalled beside a frozen node, and lost a cluster that had moved

**Found** by an independent review of backups. In the first case it restored 0 of 264 deliveries, and in the second it never went on.

**Cause.** Each sweep waited 30 s for one node, and the seeds were the nodes of the backup's first moment.

**Fix.** A sweep that takes a second is sent to the next node too, up to eight, by the code that hedges seeds. So a slow page is read more than once.
Each second the backup learns the members from the node that answered.

**Test.** TestASweepGoesAroundAFrozenNode and TestAFollowingBackupOutlastsEveryNodeThatItBeganWith.
