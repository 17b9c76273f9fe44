# On nodes that pause, an overload was left to time out

It was a cost of [telling a pause from an overload](../a-pause-is-no-overload.md), and was never released. No answer was wrong.

**Found by** an independent review of that change, on real processes and a crowded machine.

**How it showed.** Three one-core nodes were offered 18,000 carts a second, and each was stopped for 150 ms in every 500. Callers gave each attempt 250 ms.
In 12 s, 0.97 to 1.13 million commands were answered and 324,000 to 718,000 attempts timed out. On 377cd68f, 1.45 million were answered and 36,000 timed out.

**Causes, and the fix of each.** A trace of admission's samples showed them one after another.

| Cause | Now |
|---|---|
| A pause, and the catch-up that it excused, ended each run of refusals. So the node never counted as overloaded. | Neither counts as a break. |
| Calls that expired unread counted for nothing. One node dropped 72,000 a second, served 6,000, and told its routers only that it was unavailable. | They count as refusals, and an overloaded node answers them as such. |
| A router ignored a refusal whose call had ended. So in the worst overloads it had no throttle. | It counts every refusal. |
| The bounds took 700 ms of running to shrink. | They are at their tightest as soon as calls expire in an overload. |
| A throttle that worked broke the run of refusals, and the node then excused the next pause. | While the bounds are at their tightest, any refusal prolongs the overload. |

**Measured** with the three nodes sharing one core, and the generator on four others, for 8 s of each run. The machine's load was 25 to 75, and its speed changed by half between runs.

| Build | Carts a second | Answered, thousands | Timed out, thousands |
|---|--:|---|---|
| 377cd68f | 9,000 | 405, 336, 659 | 5, 4, 0.3 |
| Before | 9,000 | 341, 302 | 436, 1,003 |
| The first row above alone | 9,000 | 363, 421 | 83, 652 |
| The first three | 9,000 | 376, 565, 538 | 78, 4, 16 |
| 377cd68f | 10,000 | 560, 467 | 0.1, 3 |
| The first four, and the throttle below | 10,000 | 682, 501, 450 | 99, 136, 10 |
| All | 10,000 | 377, 446, 447 | 42, 48, 28 |

In a later turn of 12 s each, this build answered 574,000 and 520,000, and had 12,000 and 21,000 timeouts. The build before answered 605,000 with 593,000 timeouts, and 377cd68f 558,000 with 5,000.

**What remains.** More attempts time out than on 377cd68f. A node finds an overload only after 200 ms of refusals, and excuses arrears until then. That is the price of refusing nothing after a mere pause.

**What failed.** Limiting a router's open calls when a second pause comes before the queue has cleared, or by 377cd68f's rule, left 81,000 to 437,000 timeouts. The limit is never below 8,192 calls, and a pause raises what counts as prompt.

**A regression on the way.** With the first three changes, simulated nodes that lose a fifth of their time served 0.59 of their limit, where they had served 0.76. A woken node refused its whole backlog, and the throttle then left it idle:
what the node had served had faded during the pause, and the refusals came all at once. With no fading in a silence, five seeds had 0.51 to 0.74. With each refusal also dated by its copy, they had 0.66 to 0.75.
With all the changes, ten seeds have 0.56 to 0.79, and 0.72 on average. At most 0.8 is possible, and 377cd68f had 0.51 to 0.86.

**Tests.** Those of `admission/limit_test.go`, `TestRefusalsThatComeAfterTheirCallsHaveEndedStillSpareTheNode` and `TestAThrottleForgetsNothingOfWhatANodeServedBeforeItsPause`.
