# A long pipeline with a plain write is refused, if its ioredis gives no name

**How it shows.** With no fault, ioredis 4 sent a `SET` and 1,000 `GET`s of 500 KB. About a third got `TRYAGAIN` after 0.8 s. No answer is wrong.

**Found by.** An independent attack on [the fix for redis-rb](ruby-socket-takes-reply.md), whose cost this is.

**Why it is open.** The two libraries send the same bytes, and redis-rb sends its writes again after a second. Until the node has read the whole pipeline, it cannot tell whether the library is taking replies.

**Tried and failed.** To count each reply that the socket had taken. redis-rb then counted twice.

**Test.** `TestAPipelineThatMayBeIoredissHasItsTimeWhileRepliesAreTaken` is expected to fail.

**Closed** by [one rule for deadlines](../one-deadline-rule.md): a `SET` that is sent twice doubles nothing, so its pipeline is slowed. The test is `TestAPipelineThatIsSafeToRepeatIsSlowedAndNotRefused`.
