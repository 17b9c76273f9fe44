# An overloaded node did ever less, and a busy stop refused

**How it showed.** Under overload, answers fell below the rate that the cluster had held. A planned stop at the peak [had commands refused](../faults-at-peak.md) for seconds.

**Found by.** `larch bench --fault roll,overload`.

**Cause and fix.** Admission shrank its limit for waits that refusing does not shorten, and a busy range stayed on its dearer path. [Another page](../refusing-without-idling.md) has both.

Three one-core nodes had a million rows in 200 ranges. The builds took turns, four times, on a machine that ran nothing else. They differed in these two changes alone, and no answer was wrong.

| In thousands | Before | After |
|---|---|---|
| Answers a second, with 510,000 offered | 145, 151, 195, 225 | 192, 218, 265, 247 |
| Attempts that timed out then | 56, 70, 56, 103 | 335, 375, 194, 240 |
| Commands given up in three planned reboots, at 170,000 a second | 1,711, 1,324, 598, 165 | 610, 83, 87, 93 |
| The same at 220,000 | 3,005, 2,840, 2,183, 1,332 | 2,232, 1,991, 1,028, 1,373 |

**Cost.** The queue is longer, so more attempts time out in an overload.

**What remained.** A busy stop refused fewer commands, and not none. Where two nodes cannot do the work of three, no fix exists but to refuse the stop. At 170,000 they can: the first reboot of a run mostly cost little.
The later ones come while the node before has only just returned, and we did not trace them.

**Later.** A stopping node now [chooses its heirs by their loads, and has them warm its ranges](../capacities.md#a-stopping-node-chooses-its-heirs-by-load). [At 60% of the held rate](../faults-with-carts.md), fourteen planned reboots and five boots after a power cut then had no attempt refused, three of those at full size.

**Still open: a node is ready while it is cold.** [At full size](../faults-at-full-size.md), one planned reboot refused nothing in seven runs, four of them at 83% of the held rate. But a roll that stopped each machine as soon as the last was ready
gave up commands in all six runs, also at 60%. A node that has just booted takes a busy range only once it has read its files, and `/readyz` does not wait for that. So after the second stop one node led 16 to 23 ranges of about 25, and the third stop gave those to two cold nodes.
With about 40 s after each was ready, nothing was refused in one run at 83%. The mend would be for `larch node can-stop` or the roll to wait until the last node leads its share. We found the cause too late to build and time that.
So `deploy/roll.sh` now waits a minute between machines. That is a timer, because a node that is far from every home never leads, and no node says when it is warm. It rests on that one run.

**Tests.** `TestANodeIsNotReadyForTheNextStopWhileItIsCold` is expected to fail. The earlier fixes have those in `goodput_test.go` and `reentry_test.go`. `TestAPlannedStopOfABusyNodeRefusesNothing` passes at three fifths of the nodes' limit. At four fifths it showed only the lack of capacity.
