# The backup's age was fresh though the data had no backup

**Found** by an independent review of backups, after a restore into a cluster that had been backed up while empty. Looking for the same elsewhere,
we found a follower that went on after its bases had been deleted.

**Cause.** A restore kept the directory's record of the last backup. A follower never looked at its base again.

**Fix.** A restore drops the record. A follower lists the bases before it reports its age, and takes a new one if need be.

**Test.** TestARestoredClusterForgetsTheBackupOfItsEmptyRanges and TestAFollowingBackupReplacesABaseThatHasGone.
