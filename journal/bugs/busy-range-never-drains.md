# A busy range could not move beside a distant follower

**How it showed.** At 2,400 entries a second, with a follower 150 ms away, the drain of another node failed.

**Found by.** An independent review of moves.

**Cause.** A follower counted as current only within 64 entries of the commit, fewer than were in flight. A move waits for every voter that stays.

**Fix.** For moves and `larch status`, a follower also keeps up if it gets each entry within a second. A leader that a move is replacing may hand over to such a follower.
Other transfers keep the stricter rule, since writes wait for them.

**Cost.** That handover can hold writes for up to a second.

**Tests.** `TestABusyRangeMovesBesideADistantFollower` and `TestABusyRangeMovesToADistantLeader`.
