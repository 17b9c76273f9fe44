# A pause in a jammed pipeline left it and the node waiting for each other

**How it showed.** On a loaded machine, `TestAPipelineIsReadToItsEndThoughItsRepliesFindNoRoom` once had its connection reset after 43 s. A pause in the middle of such a pipeline makes it hang.

**Cause.** When a client sends without reading, the node [counts its late commands for one timeout](unread-replies-jam-pipeline.md). But a pause in the input, or half a timeout of refusing, began a new backlog.
Its commands were not late until the counting had ended, so the node read no more, and at last closed the connection as stalled.

**Fix.** While counted refusals are owed, input belongs to the same backlog.

**What that left open.** The counting lasted for 30 s, or one timeout while others wait for memory. A pipeline that takes longer to send its rest still jammed.
To count for ever would let a client keep its replies' memory for ever, by sending and never reading. The node cannot tell that client from one that will read in the end.

**Last fix.** [The port no longer guesses](../the-redis-port-stops-guessing.md), and reads on without end. A client could always keep memory that nobody waits for, by reading slowly.
So only one that keeps somebody waiting is disconnected.

**Test.** `TestAPipelineThatMemoryCannotHoldIsReadToItsEndAndToldSo`.
