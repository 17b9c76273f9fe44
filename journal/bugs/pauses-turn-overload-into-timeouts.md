# On nodes that pause, an overload is left to time out

**Open.** It is a cost of [telling a pause from an overload](../a-pause-is-no-overload.md), and 377cd68f does better here. No answer is wrong, and memory stays within its budget.

**Found by** an independent review of that change, on real processes and a crowded machine.

**How it shows.** Three one-core nodes were offered 18,000 carts a second, and each was stopped for 150 ms in every 500. Callers gave each attempt 250 ms. These are for 12 s:

| Client | Nodes | Answered | Refused | Timed out |
|---|---|--:|--:|--:|
| Now | Now | 0.97 and 1.13 million | 1.2 and 1.7 million | 718,000 and 324,000 |
| 377cd68f | 377cd68f | 1.45 million | 4.8 million | 36,000 |
| Now | 377cd68f | 1.40 million | 5.0 million | 79,000 |
| 377cd68f | Now | 1.25 million | 3.1 million | 372,000 |

**Cause, by reading.** `followRefusals` counts a pause as calm, so each one ends the run of refusals. Until the node has refused for 200 ms more, it excuses up to a second of arrears, and executes calls whose callers have gone.
The router's window also forgets its lateness at each gap.

**Not tried.** Counting only running time as calm, and letting a pause prolong `overloadedUntil`. Either may bring back refusals on nodes that pause and have room, so both cases must be timed on a quiet machine.
We kept the change, since those nodes gave up commands with no overload at all.

**Test.** `TestKnownIssueAPauseEndsARunOfRefusals` is expected to fail.
