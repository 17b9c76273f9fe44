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

**A regression, and its fix.** A node that has stood still for the window says `STALE` by its own clock, while another node's connection may still be submitting a first copy. The horizon refused that copy,
until the ticks were made to [stand still whenever a range lacks its majority](tail-misleads-the-mend.md). An independent review then had the sale applied 2.6 s after its `STALE`, in 3 runs of 3 with a window of 3 s.
A connection now stops submitting a write once it has held that for the window, and goes on only when the horizon has passed its stamp. The key stays held on that connection meanwhile.

**What remains.** A first copy that lies in the log of a range without a majority is applied when that returns, whatever another node has said. 377cd68f does the same. It takes a node that stands still for the window, and a range that is down for as long.

| Option | Why not |
|---|---|
| Read the key before saying `STALE`, and say `UNKNOWN` if that fails | A node that has just woken, with a backlog of thousands, would say `UNKNOWN` for healthy ranges too. A caller who then repeats counts twice, which is worse and far likelier. A gRPC call that is refused at its headers has no key to read. |
| Say `STALE` only once the horizon has passed the write's arrival | With a window of a few seconds, the horizon trails by more than the window. A node that has stood still knows no tick of the arrival either. |

Neither was built.

**Tests.** `TestAnOldWriteIsNotStaleWhileACopyOfItMayYetApply`, `TestAWriteThatWasInDoubtThroughAPauseOfTheWindowGetsItsRangesWord`, and the story "unknown, then stale" of `TestAnErrorSpeaksForEveryAttempt`.
`TestAWriteInDoubtIsNotSubmittedAfterTheWindowWhileTheTicksStandStill` has the regression. `TestKnownIssueAnOldWriteIsStaleThoughItsRangeHasNotSpoken` is expected to fail.
