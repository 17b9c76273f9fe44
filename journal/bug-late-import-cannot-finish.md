# A killed import cannot finish once its ids may be forgotten (open)

**Found by** independent reviews of upgrades and backups. After 30 days, a restore, a recovery of the directory or an upgrade from format 8, the rows in doubt are named and left alone, and the run fails.

**Two histories.** A key has 5, and an import of 9 claims its block and is killed.

1. The load arrived, and then 4 were sold. The rerun must leave 5.
2. The load never arrived, and nothing was sold. The rerun must set 9.

Once the ids and the history are gone, the nodes hold the same in both: a count of 5 and a claimed block.

**Fixed, for a restore.** There the ids were forgotten only because a new generation of ticks made every deadline pass at once. From format 10, a restored range notes which
deadlines it had yet to pass (`ticks.Reprieve`). For 30 days it keeps their records and takes their loads, so a load still finds its record or is refused. The cost is one field of `Meta`.
We first did so after a recovery too, which [undid sales](bug-rerun-after-recover-undoes-sales.md).

**Open.** After 30 days the two histories stand. Keeping every load's id for good would settle them, at a cost that grows with each nightly import.

**Tests.** `TestAKilledImportFinishesInARestoredCluster` and `TestADeadlineOutlastsANewGenerationOfTicks`. `TestKnownIssueALateImportCannotFinish` is expected to fail.
