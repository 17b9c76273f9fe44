# A client whose deadlines passed on the way made idle nodes count as overloaded

It came with [the counting of expired calls](pauses-turn-overload-into-timeouts.md), and was never released. No answer was wrong.

**Found by** an independent review of admission, on real processes.

**How it showed.** One client made 300 reads a second with deadlines of 50 ms, over a link of 80 ms. `larch status` said that all three nodes were overloaded.
Another client's batches were refused, and a node that turned slow kept its leaderships, since its neighbours were pressed.

**Cause.** Every expired call counted as a refusal, wherever it had spent its time.

**Fix.** It counts only if it has met a queue on the node: its connection had a backlog, or the node's tasks were late.

**Test.** `TestCallsThatExpireOnTheirWayAreNoOverload`.
