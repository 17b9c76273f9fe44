# Six faults of early builds were never reproduced (open)

**Found by.** [Audits and reviews](../suspected.md) before `950f4fe`. No record of those runs was kept, and much of their code has been rewritten.

**How they showed.** Go calls returned 3.3 s after their context had ended. A Redis reply came that nobody had asked for. Two nodes stayed apart after a reboot.
Commands were given up after nodes had moved. Holds were seen 5.6 s late under pauses and reboots, which [lengthen them](outage-stops-time.md). A key was barred for a window after a pause.

**Cause.** Unknown.

**Test.** None can be marked as expected to fail, since nothing makes them show.

**What was tried.** 4,000 callers ran for 24 s against three nodes, all on three shared cores. Two clients reserved each order at once, under one hold and with deadlines of 1 ms to 2 s.
An order that either was granted was then sold.

| | Orders | Calls in doubt | Sold | Granted, and then found released | Units left held |
|---|--:|--:|--:|--:|--:|
| Each node paused for 2 s | 246,562 | 83,370 | 34,367 | 0 | 0 |
| No fault | 240,457 | 80,190 | 33,856 | 0 | 0 |

Sales went on in every two seconds, and the counts matched to the unit. The latest call returned 1.4 s after its deadline. The callers shared saturated cores, so that
neither shows nor rules out a fault in the client.
