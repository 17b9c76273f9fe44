# A node that was slow to refuse a pipeline gave the rest of it a second deadline

**How it showed.** On starved cores, 32,768 commands for a range that was down were answered after 11.3 s, though their deadline was 4 s.

**Found by.** `TestOneDeadlineRunsThroughEveryQueue`, under the race detector.

**Cause.** A backlog that had been overdue for half its time was taken for a bulk load, whose client is still sending, and was dated anew. But here the client had long finished, and only the node was slow.

**Fix.** That takes a backlog of over 16 MiB too, which is more than the two sockets hold.

**Test.** `TestHowABacklogIsDated`. The case on a socket is now `TestWhatWaitedInTheSocketGetsNoSecondDeadline`. It looks at the time that calls are given, and not at how fast the machine refuses them.

**Cost.** On a slow node, a bulk load that meets an outage may have more rows refused.
