# A node that was told to stop left writes unanswered, which libraries send again

**How it showed.** 32 connections each sent one `INCR` after another to a node that got SIGTERM. Up to 32 were applied and never answered. go-redis, redis-py, ioredis and Lettuce all repeat those, so a rolling restart would count them twice.

**Found by.** An independent review of the clients, by reading.

**Cause.** The node waited for answers in flight, but went on taking writes until it closed its connections.

**Fix.** The Redis port first refuses further writes, and waits until those under way have been answered (`resp.Server.Drain`).

**Test.** `TestANodeThatIsToldToStopAnswersEveryWriteThatItHasApplied`.

**Cost.** A node with Redis clients takes 0.1 s longer to stop, or up to 2.7 s if their ranges do not answer. Writes that come meanwhile get `TRYAGAIN`.

**Tried and failed.** At first it waited only for the writes. An independent attack had a pipeline's last read unanswered, and go-redis repeated its `INCR` in 13 of 40. It now waits for all of a pipeline that has written:
`TestAStoppingPortAnswersAllOfAPipelineThatHasWritten`. It did not wait for [one that was still coming](stop-cuts-pipeline.md), either.

**Not covered.** A pipeline that its library is still sending, or has not read, after those 2.7 s is [sent again whole](long-pipeline-outlasts-library.md). Nothing helps a node that is killed.
