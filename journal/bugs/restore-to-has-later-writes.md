# A restore to a time had a later mistake

**Found** by an independent review of backups. `restore --to` had a stock-take that was sent 5 s after that time.

**Cause.** Bases and stretches were dated by adding a logical time to an origin. Cluster time jumps when a node that slept through an outage wakes.

**Fix.** A date is now a reading of a node's wall clock at the start of a sweep. It counts once the history has passed the newest logical time that any range
reported to that sweep (`archive/dates.go`). A plain backup waits for one more sweep, about a second, and a stretch's date trails its contents by about as much.
Bases that the last release misdated stay so. So does whatever a node with a wrong wall clock dates.

**Test.** TestABackupIsNotDatedBeforeItsWrites and TestAStretchEndsOnlyWhereItsDateIsSure.
