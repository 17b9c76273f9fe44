# A node that was short of CPU took its live peers for dead

**How it showed.** On a machine with ten times as many runnable threads as cores, `fullsize.TestPurgesAndAppendsShareASlowDisk` failed:
its nodes lost touch with each other for up to 15 s at a time, and some adds got no answer for a minute. That might have been the machine's fault alone.
So two clusters of 500 ranges shared one core, each at 2,000 commands a second. The build from before the rounds never lost touch, and kept up.
This one lost touch 20 times, and answered 0 to 315 commands a second until it had the core to itself. No answer was wrong.

**Found by.** An independent review. No release had it. The simulator cannot see it, since its `Join` runs no other task.

**Cause.** A network reader joined the main pool after every frame, and stayed for 400 µs if that had tasks. So beside a pool that was behind,
a connection gave up at most 2,500 frames for each second of CPU that its reader got, however small they were. Heartbeats waited behind those frames.
The peer was declared dead, and hundreds of elections kept the pool behind.

**Fix.** A reader joins the pool only when it has nothing more in its buffer.

| Side by side on one core, for 35 s | Times that a node lost touch |
|---|---|
| With the fix, and without | 0 and 22 |
| With the fix, and the build from before the rounds | 0 and 0 |

**Not mended.** In the first of those two runs, other work had much of the core too. The mended cluster kept its leaders, but its answers still fell to none.
