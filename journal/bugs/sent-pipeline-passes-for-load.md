# A pipeline that its library had sent whole passed for a bulk load

**Found by** an independent review of [the fix for resent pipelines](pipelines-are-resent.md), as were the other two here.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| go-redis sent `SET price old` and 60,000 listings four times, and undid another client's write. | It read its replies while the rest lay in the sockets, as a load does, and so had no deadline. | A flow with listings, carts or large reads is no load. All that it has sent is read ahead, so that a shared connection's later commands are dated afresh. | `TestASlowPipelineThatFitsTheSocketsIsNotTakenForALoad` |
| An `INCR` counted three times in a pipeline of 32-byte commands on a slow link. | Buffers are powers of two, so every piece ended between commands, and three such pieces ended the flow. | A piece that is a multiple of 128 bytes needs a silence after it. | `TestPiecesThatBuffersHaveCutDoNotEndAFlow` |
| A lone `SET` or `STOCK.COMMIT` waited for as long as the `FEED.READ` before it. | Only an increment ended the wait. | Any plain write does, and any that needs a live hold. | `TestAnUrgentWriteEndsTheWaitOfAFeedBeforeIt` |

**Cost.** A `redis-cli --pipe` that mixes `SET`s with listings or carts is served for only 2.5 s.

**Not covered.** A socketful of writes alone still passes for a load, since `redis-cli --pipe` with a file of that size does just the same. If an overloaded cluster takes longer over it than the library waits,
only [the same node](copy-returns-to-its-node.md) recognises the copy.
