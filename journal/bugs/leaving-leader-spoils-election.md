# A stopping leader spoiled its successor's election

**How it showed.** On a loaded machine, 3 of 12 rolling restarts gave `UNKNOWN` for an `INCR`, which has 0.83 s.

**Found by** an independent review. Ten more runs passed. So we had `strace` add 50 ms to every sync, and traced raft's messages: the transferee got every vote, and did not lead.

**Cause.** While the transferee synced its own vote, it answered a heartbeat with its new term. The old leader may not stand while it is leaving, so it announced that it had no leader,
with its commit index. The candidate learned that index by a forged heartbeat, which made it a follower. The range then waited for a timeout and a second election.
With quick syncs the election is over before any heartbeat.

**Fix.** A candidate takes such news only if its log may have an uncommitted change of members, which is all that the news is for.

| The slowest `INCR` in each of 18 stops, with 50 ms a sync | Over 600 ms | Worst |
|---|--:|--:|
| Before | 7 | 774 ms |
| After | 0 | 418 ms |

**Test.** `TestALeavingLeaderDoesNotSpoilItsSuccessorsElection`.

**Wrong guesses.** That calls went to a node that had closed. Then that slow syncs explained it all, until one stall was 16 syncs long.

**Not covered.** A sound transfer still takes about seven syncs in a row: those under way, the last entry, two votes, the new leader's first entry and the write.
With 100 ms a sync an `INCR` took 727 ms, and with 150 ms one ended `UNKNOWN`. Both were measured before the fix. Stock commands have 2.5 s.
