# A killed import cannot finish once its ids may be forgotten (open)

**Found by** independent reviews of upgrades and backups. After 30 days, a restore, a recovery of the directory or an upgrade from format 8, the rows in doubt are named and left alone, and the run fails.

**Two histories.** A key has 5, and an import of 9 claims its block and is killed.

1. The load arrived, and then 4 were sold. The rerun must leave 5.
2. The load never arrived, and nothing was sold. The rerun must set 9.

Once the ids and the history are gone, the nodes hold the same in both: a count of 5 and a claimed block.

**Fixed, for restores and for the ranges in which a recovery loses nothing.** There the ids were forgotten only because a new generation of ticks made every deadline pass at once.
From format 10, a range that meets a new generation notes which deadlines it had yet to pass (`ticks.Reprieve`), and each keeps the time that it had left, for up to eight generations.
We first did so in every range, which [undid sales](rerun-after-recover-undoes-sales.md). A range that may have lost writes now knows that (`Meta.LostIn`), and refuses earlier deadlines.

**Open.** After 30 days, and where the id may be lost, the two histories stand. Keeping every load's id for good would settle the first, at a cost that grows with each nightly import.

**Tests.** `TestAKilledImportFinishesInARestoredCluster`, `TestAKilledImportFinishesAfterASecondRestore` and `TestADeadlineOutlastsANewGenerationOfTicks`.
`TestKnownIssueALateImportCannotFinish` and `TestKnownIssueAnImportCannotFinishWhereARecoveryMayHaveLostWrites` are expected to fail.

An independent review of backups found the same after a restore whose base is from before `larch upgrade finalize`, though the import began later.
A restore judged by its base's format whether deadlines go on. **That is mended:** it goes by the latest format that the range's history names.
`TestADeadlineOutlastsARestoreWhoseBaseIsOlderThanTheUpgrade` shows it.

Where a recovery may have lost writes, the rerun now [sets nothing at all](../import-is-told-or-refuses.md#after-a-recovery), and says why. It used to set the unclaimed rows and name those in doubt,
but said nothing of the rows that it had passed, which may be lost too.
