# On slow disks, a planned stop ran writes out of time

**How it showed.** With 150 ms added to every sync, three planned stops failed 859 of 4,420 `INCR`s on real processes. One `UNKNOWN` behind HAProxy may have been the same; it was never traced.

**Found by.** An independent review. It was left over from [an earlier fix](leaving-leader-spoils-election.md).

**Cause.** A transfer held writes for five waits on a disk, each of up to two syncs. And a router took a node that had answered nothing for 400 ms for dead, though it only waited for its disk.
It then dropped the answers as late. With syncs of 450 ms, simulated writes took up to 36 s for that reason alone.

**Fix.** From 30 ms a sync, a transfer is [a succession](../../internal/multiraft/replica/succession.go): the last entry and two votes are synced together, and then the new leader's first entry and the writes.
A router probes a silent node with a read before it gives up on a write. A stopping node stays for four more syncs. The same three stops now fail none of 4,140, and the slowest takes 0.57 s.

| The slowest simulated write, with three replicas | Two nodes, no stop | A stop, before | After |
|---|--:|--:|--:|
| Syncs of 50 ms | 0.17 s | 0.42 s | 0.18 s |
| 150 ms | 0.57 s | 2.4 s | 0.60 s |
| 350 ms | 1.4 s | 7.0 s | 1.3 to 2.3 s |

**What failed.** Sixteen further entries in flight were all taken by the first writes to come back, so they are spread over time. We did not let a candidate ask for votes before its own is synced:
after a crash it could stand in the same term with a shorter log, and count the late answers.

**Cost.** A succession cannot be taken back, so one that fails costs an election. A stop may take 29 s, where it had 25.

**Later.** The router's probe read the first key, and so could itself wait for a new leader's first commit. With syncs of 300 ms and another order of transfers, 16 seeds of 24 had a write of over 2 s.
A node that is only silent is now probed without a key, which it refuses at once, and the slowest write of those seeds takes 1.2 s. In six seeds each with three and five replicas, none takes over 2.5 s up to syncs of 450 ms.
A keyless probe of a node that is already avoided was wrong: one that is unsure of its tokens then passed for usable. The refusal comes from a worker, or a node whose workers are stalled would pass too.

**Still open.** Five replicas need a third vote, which is a third wait. At 200 ms a sync, a write then takes up to 1.06 s, and an `INCR` has 0.83 s.

**Tests.** `TestAPlannedStopOnSlowDisksLeavesWritesWithinTheirDeadlines`, `TestAWriteIsNotSentAgainToANodeThatOnlyWaitsForItsDisk` and the two `TestAnEarlyVote…`.
`TestAPlannedStopAmongFiveSlowReplicasLeavesAnIncrWithinItsDeadline` is expected to fail.
