# Open: after a pause of an id window, a connection that brings batches is refused for two minutes

**How it shows.** A node with a window of 10 s was paused for 12. A pooled connection then sent batches of 500 `SET`s without a pause, and had them refused for over 30 s. No answer is wrong.
The trial `many-behind` of `make promises` fails for it.

**Found by.** The promise check.

**Cause.** It is the cost of [the fix for a backlog on a narrow link](bug-backlog-on-narrower-link.md), which looks just the same to the node. That fix stays, since without it repeats count twice.

**Tried.** Nothing yet. A connection that waits for its replies between batches can have no backlog, and might be told by that.

**Test.** `TestASteadyClientsBatchesAreNewAMinuteAfterALongStandstill`, which is expected to fail.
