# A node that was told to stop cut off a pipeline that was still coming, and it counted twice

**How it showed.** go-redis, at its defaults, was still sending a pipeline of `INCR`s when its node got SIGTERM. It sent them all again to another node. Of 20,000 on a link of 10 Mbit/s, some 12,000 counted twice, in 3 runs of 3.

**Found by.** An independent review of the clients.

**Cause.** The node [waited](stop-leaves-writes-unanswered.md) only for commands that lacked an answer. The later ones were refused at once, so the connection looked quiet, and was closed after 0.1 s.

**Fix.** It also waits for a pipeline that has written while a command of it is half come, its socket has more, or a reply has yet to be sent.
And it waits for a second after any connection has brought 512 bytes at once, since TCP can pause a long pipeline between two commands.

**Test.** `TestAStoppingPortWaitsForThePipelineThatIsStillComing`, and `TestAStoppingPortWaitsForALongPipelineThatPausesBetweenCommands`, which failed before. On real processes nothing counted twice in three runs of that case, or in three of 200,000 on a wide link, or in 24 of the attack's below.

**Cost.** A node whose Redis clients keep sending batches or large values takes the full 2.7 s to stop, during which its Redis writes get `TRYAGAIN`. A pipeline that outlasts that, or pauses for over a second, is [still sent again](long-pipeline-outlasts-library.md).

**Tried and failed.** The first half of the fix alone. An independent attack used commands of 32 bytes, so that every fourth segment ended between two, and they counted twice in 5 stops of 6.
Remembering that one had been half come since the last look still failed in 4 of 12. And a bound of 1 KiB missed links with small packets.

**Thought through, and dropped.** Waiting for as long as any write is refused. A client that retries on the same connection would make every stop take the full time.

**Later,** [the stop ceased to refuse writes](../planned-stop.md), and each connection came to wait only for its own pipeline.
