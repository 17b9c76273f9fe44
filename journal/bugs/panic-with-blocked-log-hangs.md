# A node that panicked while its standard error was blocked never ended

**How it showed.** With a full pipe or socket for its log, a crashing node stood still, so nothing restarted it.

**Found by.** Reading, during [an earlier fix](closed-log-kills-cluster.md).

**Cause.** The runtime stops every goroutine, and writes its report straight to descriptor 2 before it exits.

**Fix.** A node makes that descriptor non-blocking, so the runtime's writes fail and it goes on to exit. The log's queue writes to the inherited file, and waits.
A pipe or terminal is opened anew first, so that no other process shares the mode.

A socket, or another user's pipe, cannot be opened anew. The first fix made it non-blocking all the same, and an independent review found that a wrapper which shared it then got `EAGAIN`,
even after the node had ended. Descriptor 2 now becomes a private pipe, which a child process copies to the socket.

**Test.** `TestANodeThatCrashesEndsThoughItsLogIsBlocked`, with a pipe and a socket.

**Cost.** A reader that falls a whole buffer behind loses part of the report. Under systemd a node has a second process, `cat`.

**Not covered.** A plain file on a disk that hangs, and a stalled socket where there is no `/bin/sh` or `/bin/cat`. A crash then waits, as in any program.

**Thought through, and dropped.** `debug.SetCrashOutput` writes only after descriptor 2 has. A kernel timer that kills a silent process would kill a paused one too.
Restoring the mode at the end leaves it wrong while the node runs. A goroutine cannot be the relay, since none runs during a crash. A send timeout is shared like the mode.
