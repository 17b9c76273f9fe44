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

**A node was ready while it was cold.** [At full size](../faults-at-full-size.md), one planned reboot refused nothing in seven runs. But a roll that stopped each machine as soon as the last was ready
gave up commands in all six runs, also at 60%. After the second stop one node led 16 to 23 ranges of about 25, and the third stop gave those to two cold nodes. `deploy/roll.sh` came to wait a minute.
An independent review of the system's limits then had up to 60,508 attempts refused with warm caches, on one-core nodes with six million open carts. There were four causes:

| Cause | Fix |
|---|---|
| `/readyz` looked only at the log. | It also waits until the files of every range in which the node votes have been read, as far as memory allows. The script's minute is gone. |
| An heir took its new ranges' calls for a surge. | [It is told their rates](../a-pause-is-no-overload.md#admission). |
| The steps of a handover chose heirs by heartbeats that did not show the last step, and so chose one twice. | One balancer counts all the steps. The test of a busy stop had failed with 4 seeds of 32, and now does with none. |
| A new leader reads all of a range's open carts. | [Tags in the files of carts](../indexes-of-carts.md), which came after the runs below. With 260,000 carts in each range, that took 0.3 to 1.5 s of an heir's one core in the 4 s after a stop: 16 to 46% of its work, in five profiles. |

Three one-core nodes with six million open carts were each stopped twice, as soon as the last was ready, at 4,500 carts a second, on a busy shared machine. With the first and third fixes, three runs had 333,003, 304 and 17 attempts refused.
We did not trace the first of those. With the second fix too, two runs had none, and their slowest commands took 163 and 169 ms. **No roll has been run at full size, or with cold files, since.** `larch node can-stop` does not ask whether a node is warm.

**Tests.** `TestANodeIsNotReadyForTheNextStopWhileItIsCold` and `TestTheCallsOfARangeThatIsTakenOverAreUsualFromTheStart`. The earlier fixes have those in `goodput_test.go` and `reentry_test.go`. `TestAPlannedStopOfABusyNodeRefusesNothing` passes at three fifths of the nodes' limit. At four fifths it showed only the lack of capacity.
