# A reboot made a folder forget that it had lost whole replicas

**Found by.** An independent review of disks, by reading.

**How it showed.** A folder that was known to have lost writes rebooted before it had caught up. A replica that it then created
anew, as by replaying a split, counted as merely unverified, and could answer others' recovery requests. No loss was shown on real
processes.

**Cause.** Each incarnation overwrote the label's doubt with its own.

**Fix.** The label stays amnesiac while any of its logs is.

**Test.** `TestARebootDoesNotMakeGoodTheLossOfAWholeReplica`.
