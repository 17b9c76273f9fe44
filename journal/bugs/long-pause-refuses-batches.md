# After a pause of an id window, a connection that brings batches is refused for two minutes

**How it shows.** A node with a window of 10 s was paused for 12. A pooled connection then sent batches of 500 `SET`s without a pause, and had them refused for over 30 s. No answer is wrong.
The trial `many-behind` of `make promises` fails for it.

**Found by.** The promise check.

**Cause.** It is the cost of [the fix for a backlog on a narrow link](backlog-on-narrower-link.md), which looks just the same to the node. That fix stays, since without it repeats count twice.

**Tried and failed.** To tell such a connection by its waiting for replies. After 3 s of doubt, the node withheld the replies to a batch for 1.4 s, unless more came. A client that waits then falls silent, which ends the doubt.
On real processes its batches were refused for 4.5 s, where it had been over 30. But a library that waits can have a backlog of its own. ioredis with `enableAutoPipelining` keeps what it is given until its last batch has been answered.
With 1.5 MB in that batch, a link of 1.5 Mbit/s and a pause of 25 s, 20 of 20 timely repeats counted twice, in 2 runs of 2. Without the change all were refused.

**Why that is hard to mend.** The silence shows only that nothing waits in the sender's socket. A second one would do for ioredis, but not for a library that bounds its batches.
And a library whose timeout is shorter than the silence sends the batch again on a new connection, where it looks new.

**Test.** `TestASteadyClientsBatchesAreNewAMinuteAfterALongStandstill`, which is expected to fail.

**Closed.** By [ticks](../ticks.md): the connection is drained and closed within seconds, and a new one is served at once. `TestAConnectionThatHasSleptIsReadUntilItsWritesAreRefusedAndThenClosed`.
