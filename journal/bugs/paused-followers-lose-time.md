# Holds were late by a pause of the followers, if their leader died meanwhile

**How it showed.** Both followers were paused for 30 s, with a write to another key in their sockets. The leader died, and they woke. Every hold in the range was 30 s late, and a reserve got `INSUFFICIENT` from a whole cluster.

**Found by.** An independent review.

**Cause.** A follower dated an entry by when it read it, and forgot when the one before had come.

**Fix.** The time since the earlier entry that the new ones do not account for is a gap, which the follower regains if it is elected (`replica/clock.go`). A vote, like a recovery response, says how the voter's clock stands,
and counts if the candidate's log leads on from the voter's. The gap may lie anywhere, and may be a suspension of the old leader. So it is regained only if every entry that was not settled before it is still
[pending](lost-refund.md), and can be postponed. To keep that so on a busy range, a stamp calls an entry effective only once a majority has heard that it is.

**Test.** Scenario `paused-followers-keep-time`, which catches the mutants `gap-not-regained`, `voter-keeps-time-to-itself` and `gap-regained-past-a-hold`.
`TestHoldsAndIDsCountFromTheLastReadThatMissedThem` now also pauses, suspends and kills. The review's case passes on real processes.

**Cost.** A few bytes in each vote, in wire format 9. Entries are pending for one round longer.

**Not tried.** Dating an entry by the cluster time in its stamp. That leaps, and would end holds early.

**What is left.** The time is lost if the range has just been slow, or was splitting, since those stamps do not wait for a majority to hear. Scenario `known-issue-outage-stops-time` has a story for each, and is expected to fail. See [what was tried](outage-stops-time.md).

**Later.** With [ticks](../ticks.md) a ttl counts from sending. A stall can use it up and a fault can lengthen it, as a stated rule.
