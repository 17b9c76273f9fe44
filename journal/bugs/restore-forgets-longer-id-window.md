# A restore missed what had changed in a range's Meta since the base

**Found** by independent reviews of backups. An id window that had been lengthened to 72h was restored as 2s, and a delivery counted twice.
The halves of a split in a backup's last 15 s shared a clock, so a hold with 3,600 s left had 3,590. Changes of format 10 passed the check for a cluster of format 9.

**Cause.** The history had only the pairs that writes put.

**Fix.** From format 10 a range records a notice in its history when it splits, upgrades or hears of another id window. A notice is encoded as a deletion, so the
archive's format is the same. The restore takes the longest window since its base. For a cluster of format 9 the backup still lists the ranges every 15 s.

**Test.** TestARestoreKnowsOfAnUpgradeAndALongerIDWindowSinceItsBase and TestTheHalvesOfASplitAreRestoredWithTheirOwnClocks.

**Open under format 9**, whose history has no such notices. `TestKnownIssueFormat9RestoresTheHalvesOfALateSplitWithOneClock` is expected to fail.
