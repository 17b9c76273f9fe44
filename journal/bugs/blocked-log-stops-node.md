# A node whose standard error was blocked stopped looking after its disk

**How it showed.** A node's standard error was a pipe that nobody read. Its disk filled and was freed, and later stalled for a few seconds. It went on counting as both full and stalled, and led nothing.

**Found by.** It had been [suspected](../suspected.md), and was then reproduced.

**Cause.** Whoever logged waited for the write. The checks of space and of health each log a change, and so ended at their first. Any other worker that logs could be held likewise, and a log on the disk that has stalled blocks too.

**Fix.** Lines go through a queue, and only its own goroutine writes them. Beyond 4,096 they are dropped, and a later line says how many. A node that is ending waits up to a second for the queue.

**Test.** `TestANodeGoesOnWhileNobodyReadsItsLog`, which fails without the queue.

**Cost.** A node that is killed, or panics, can lose the lines of its last instant.

**Tried and failed.** Nothing.
