# A node that was short of CPU took its live peers for dead

**How it showed.** On a machine with ten times as many runnable threads as cores, `fullsize.TestPurgesAndAppendsShareASlowDisk` failed:
its nodes lost touch with each other for up to 15 s at a time, and some adds got no answer for a minute. That might have been the machine's fault alone.
So two clusters of 500 ranges shared one core, each at 2,000 commands a second. The build from before the rounds never lost touch, and kept up.
This one lost touch 20 times, and answered 0 to 315 commands a second until it had the core to itself. No answer was wrong.

**Found by.** An independent review. No release had it. The simulator cannot see it, since its `Join` runs no other task.

**Cause.** A network reader joined the main pool after every frame, and stayed for 400 µs if that had tasks. So beside a pool that was behind,
a connection gave up at most 2,500 frames for each second of CPU that its reader got, however small they were. Heartbeats waited behind those frames.
The peer was declared dead, and hundreds of elections kept the pool behind.

**Fix.** A reader joins the pool only when it has nothing more in its buffer. Likewise, the log's writer joins it only when no batch is waiting.

| Side by side on one core | Offered a second | Lost touch | Answered a second |
|---|--:|---|---|
| With the fix, and without | 2,000 | 0 and 22 times | Both fell to none; other work shared that core too |
| With the fix, and from before the rounds | 2,000 | Never | Both kept up |
| The same, later | 2,000 | Never | They fell to 450 and 270 |
| The same | 9,000 | Never | They fell to 2,800 and 1,100 |

**Test.** `transport.TestAReaderDoesNotJoinABusyPoolBetweenFramesThatHaveArrived`. The writer's rule has none.

**Not mended.** On a sixth of a core for each node, answers still fall as the backlog grows. They did so before the rounds too.
