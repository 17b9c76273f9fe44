# A socket that ran dry while it refilled gave a pipeline a new deadline

**How it showed.** In a test, a pipeline of `INCR`s and slow commands came a socketful at a time, each just after the node had emptied its socket. It was served for 8 s under a deadline of 1.3 s.
So [a mended double](pipeline-deadline-begins-again.md) could return.

**Found by** an independent review, from a case that had been dropped from `TestHowABacklogIsDated`.

**Cause.** A dry socket was thought to show that the sender is the bottleneck. Across a network it is also dry for a round trip whenever the node empties it at one go.
In the same function, a client's pause was measured to when the node read its next bytes, so a starved node's own delay [hid a write](pause-hides-write.md).

**Fix.** A hurried backlog goes on through a dry socket if a reply is owed, and the node has left that socket full within the last 250 ms. A pause ends when the bytes arrive.

**Test.** `TestAHurriedPipelineKeepsItsDeadlineWhileItsSocketRefills`, `TestTheNodesOwnDelayIsNotTakenForItsClientsPause`.

**Cost.** One system call in each turn of a hurried connection that is being held up.
