# A killed import cannot finish once its ids may be forgotten (open)

**Found by** independent reviews of upgrades and backups. After 30 days, a restore, a recovery of the directory or an upgrade from format 8, the rows in doubt are named and left alone, and the run fails.

**Two histories.** A key has 5, and an import of 9 claims its block and is killed.

1. The load arrived, and then 4 were sold. The rerun must leave 5.
2. The load never arrived, and nothing was sold. The rerun must set 9.

Once the ids and the history are gone, the nodes hold the same in both: a count of 5 and a claimed block.

**What that does not show.** Soon after a restore, a recovery or an upgrade, a range may still have the id, though the deadline can no longer be judged. Settling those rows would need a proof that the range has forgotten no id since the claim. That was not tried.

**Test.** `TestKnownIssueALateImportCannotFinish` is expected to fail. It covers the passed deadline only.
