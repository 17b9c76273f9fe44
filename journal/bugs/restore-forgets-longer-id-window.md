# A restore missed what had changed in a range's Meta since the base

**Found** by independent reviews of backups. An id window that had been lengthened to 72h was restored as 2s, and a delivery counted twice.
The halves of a split in a backup's last 15 s shared a clock, so a hold with 3,600 s left had 3,590. Changes of format 10 passed the check for a cluster of format 9.

**Cause.** The history had only the pairs that writes put.

**Fix.** From format 10 a range records a notice in its history when it splits, upgrades or hears of another id window. A notice is encoded as a deletion, so the
archive's format is the same. The restore takes the longest window since its base. For a cluster of format 9 the backup still lists the ranges every 15 s.

**Test.** TestARestoreKnowsOfAnUpgradeAndALongerIDWindowSinceItsBase and TestTheHalvesOfASplitAreRestoredWithTheirOwnClocks.

**Format 9** has no such notices, so its restores err on the safe side (`archive/format9.go`).

- A restore that goes beyond its base takes the longest id window, unless an upgrade has recorded the real one since.
- A hold can end early only if the latest clock in its range has gained on the clock of its own key's last change. The restore divides the range wherever
  that shows against both the wall clock and logical time. To give the range its slowest clock instead would revive holds that rows no longer count.

A refusal was the alternative, but what a release stored must open. The tests are TestFormat9NeverRestoresAShorterIDWindowThanItHad,
TestFormat9RestoresTheHalvesOfAnUnrecordedSplitWithTheirOwnClocks and TestFormat9CutsNoRangeThatKeptOneClock.
