# A zone that fails while a replica moves within it stops that range

**How it shows.** Six nodes in three zones had 1,000 ranges. A node was added to one zone, or drained from it, and that zone was killed meanwhile. From 11 to 60 ranges refused everything until it came back.
With no move under way, none did. No answer is wrong.

**Found by.** An independent review of the core.

**Cause.** A range changes one member at a time, and the newcomer votes before the leaver stops. For that moment it has four voters, two of them in one zone, and needs three.

**Why it is open.** No order of single changes avoids it: with three zones, four voters always have two in one, and two voters cannot lose even a node.
The cure is Raft's joint consensus, which was weighed and not attempted. It changes every count of a majority, the log's format, and the arguments by which a replica
[recovers from an old disk](../../internal/multiraft/replica/recovery.go), which rest on majorities that differ by one member. A mistake there loses writes, and this bug costs only time.

**What to do.** Bring back either of the zone's two nodes. If the zone is lost for good, run `larch recover`: that was tried, and every range then served.

**Test.** `TestAMovingRangeCanLoseAnyOneZone`, which is expected to fail.

**Closed** by [joint consensus](../joint-consensus.md). That test now passes for six kinds of move, and so does the scenario `zone-lost-during-move`.
