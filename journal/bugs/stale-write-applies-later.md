# A write that was answered `STALE` was applied afterwards

**Found by** an independent review of the clients, in a run under load with an id window of 2 s.

**How it showed.** A node was cut off for 3 s. A sale got `STALE`, its caller read 100, and the count later became 99. A batch that set 10 and then 20 left 10.

**Cause.** The gate reworded an old `Unknown` as `Stale`, so that nobody would retry it, while the connection went on submitting the write.

**Fix.** The gate rewords only a refusal. Only a range says `STALE` of a write in doubt, once its horizon has passed the stamp. A router that has stood still for the window gives such a write
its timeout once more, so that it usually hears that word. A refused write also stays `UNKNOWN` while its connection is still submitting an earlier one to its key.
The packages no longer let `STALE` end a doubt, since it does not speak for a copy in another node.

**Wrong guess.** That the router's own age would do. A write can wait out the window in its socket, and then time out at a leader that has been deposed.
That was `UNKNOWN` in our first draft, and an earlier review's script counted twice, in two runs of five. A mark on outcomes whose stamp had been refused did not help, since no range had spoken yet.
So each port holds the reply to an old write in doubt for about a second, while it submits the write again.

**Cost.** A write that is in doubt for a whole window, and whose range cannot be reached, now gets `UNKNOWN`. Its words say to retry only within the window.

**Not chosen.** To withhold the reply until the range has spoken would leave a caller of a node that is cut off without any.

**What remains.** A Redis or gRPC caller that has sent copies to two nodes can get `STALE` from one that stood still for the window, while the other's copy is in doubt. That copy
can still apply only if the ticks stood still too.
They now do [whenever a range lacks its majority](tail-misleads-the-mend.md), so this is easier to meet than in 377cd68f: an independent review showed it in 3 runs of 3, with a window of 3 s.
We kept the standstill, since the bug that it mends leaves half a transfer unlisted, and needs no paused node. A cure would have the port read the directory before it says `STALE`, and say `UNKNOWN` while the horizon has not passed the write's arrival. It is not built.

**Tests.** `TestAnOldWriteIsNotStaleWhileACopyOfItMayYetApply`, `TestAWriteThatWasInDoubtThroughAPauseOfTheWindowGetsItsRangesWord`, and the story "unknown, then stale" of `TestAnErrorSpeaksForEveryAttempt`.
