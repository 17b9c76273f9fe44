# A node that panicked while its standard error was blocked never ended

**How it showed.** With a full pipe or socket for its log, a crashing node stood still, so nothing restarted it.

**Found by.** Reading, during [an earlier fix](closed-log-kills-cluster.md).

**Cause.** The runtime stops every goroutine, and writes its report straight to descriptor 2 before it exits.

**Fix.** A node makes that descriptor non-blocking, so the runtime's writes fail and it goes on to exit. The log's queue writes through a copy, and waits in Go's poller.
A pipe or terminal is opened anew first, so that no other process shares the mode.

**Test.** `TestANodeThatCrashesEndsThoughItsLogIsBlocked`, with a pipe and a socket.

**Cost.** A reader that falls a whole buffer behind loses part of the report. A socket, or another user's pipe, cannot be opened anew, and becomes non-blocking for whoever shares it.

**Not covered.** A plain file on a disk that hangs, and a stopped terminal of another user.

**Thought through, and dropped.** `debug.SetCrashOutput` writes only after descriptor 2 has. A kernel timer that kills a silent process would kill a paused one too.
