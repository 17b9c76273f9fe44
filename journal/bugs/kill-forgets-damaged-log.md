# A kill made a node forget that its log was damaged

**How it showed.** A machine crashed, and a bit of its log was bad. The next start set the log aside and was killed. The start after that served
old counts: 8 of 8 read 0, where 40 was confirmed. It took one replica, or two such logs. Deleting the log's files after a crash did the same with no kill.

**Found by.** An independent review of damaged disks.

**Cause.** The loss was noted only in memory, and then only in the mark, until each range's log had recorded it. An empty `log/` passed for a whole one.

**Fix.** The file `LOSS` is made durable before any evidence of a loss is touched, and is removed once every range's log records the loss. A running node that
reads a damaged entry writes it too. Every start leaves a batch in the log, so a folder with replicas and no batch has lost its log.

**Cost.** One more sync at a node's first start, and three at a start that finds a loss.

**Not covered.** Without a mark, a log that lacks only its newest segments looks like a rollback of the volume, and is treated as one.

**Test.** `TestNoCrashForgetsALoss` kills the start before each of its operations on the disk.
