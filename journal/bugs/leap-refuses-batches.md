# When a long cut heals, busy connections to healthy nodes have their writes refused

**How it shows.** One of five nodes was cut off for 35 s, with a window of 60. Another had no fault, and served every write meanwhile. When the cut healed, it refused every write on a gRPC connection with 64 callers for 107 s,
and on a Redis connection with pipelines of 100 for 75 s. A new connection was served, and `larch status` named no problem. No answer is wrong.

**Found by.** An independent review.

**Cause.** A node that returns [leaps by the silence](suspended-node-after-outage.md), and every other takes its time. A later time from a neighbour is also the only way in which a suspended machine learns that it slept.
So each node's `pauseguard` takes the leap for a standstill of its own, and [doubts a connection that keeps bringing batches](backlog-on-narrower-link.md), as [after a real pause](long-pause-refuses-batches.md).

**Test.** `TestASteadyClientsBatchesAreNewAMinuteAfterALeap`, which is expected to fail.

**Tried and failed.** Beginning that doubt only after a standstill that the machine's own clock has seen. The test passed. But a suspended machine's clock sees none, so its backlog on a narrow link looked new,
and could count twice. `TestWhatAStandstillHeldUpKeepsItsAgeWhileItCrossesANarrowLink` failed.

**Thought through, and dropped.** That its other neighbours kept in step does not prove that a node was awake, since they [may have slept with it](suspended-together.md).

**Closed.** By [ticks](../ticks.md): nothing leaps, and a partition freezes no gate. Scenario `gates`.
