# `redis-cli --pipe` with a million `INCRBY`s did not end

**Found by** an independent review of [the fix for resent pipelines](pipelines-are-resent.md), which caused it.

**How it showed.** The refusals were printed at about 1,500 a second, while the node was idle and its socket empty.

**Cause.** The node refused the load at tens of megabytes a second. redis-cli 7.0.15 fell behind, grew to 74 MB and used a whole core.
That fits its parser, which buffers all that the socket has, and moves the rest of the buffer for each kilobyte that it consumes.

**Fix.** After a flow's first 2,048 refusals the rest are brief, and at most 128,000 go in a second (`refusals.go`). The load ends in 9 s, as it did with format 9.
A flow that is slowed may outlast its library. So one that has had a plain write applied is never slowed, and one that has been slowed has its later `SET`s and `DEL`s refused.

**Tests.** `TestARefusedLoadIsNotFlooded` and `TestAFlowIsEitherSlowedOrHasPlainWritesApplied`.

**Wrong guess.** That the input read ahead had used up the connection's memory, so that one refusal went in each turn. The client's CPU time showed otherwise.

**Cost.** A library that sends such a pipeline may see its own timeout in place of the refusals. No plain write of it has then been applied.

**Not covered.** A load with a `SET` before its `INCRBY`s is not slowed, and may still flood redis-cli. In one run it ended in 10 s.
Long loads of increments are still refused, and more of them than before: their 0.83 s includes the wait for the pipeline's end.
These are the errors in one run of each, on four crowded cores. Those of the `SET`s were for overload, memory or compaction.

| Load | Format 9 | Now |
|---|---|---|
| 50,000 `INCRBY`s | 0 | 14,340 |
| 300,000 `INCRBY`s | 112,892 | 217,056 |
| A `SET` and 1,000,000 `INCRBY`s | 501,909 | 1,000,000 |
| 50,000 `SET`s of 4 KiB | 124 | 160 |
| 5,000 `SET`s of 64 KiB | 1,929 | 0 |
| 400 `SET`s of 1 MB | 0 | 0 |
