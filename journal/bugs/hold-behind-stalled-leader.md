# A hold was cut short if its leader stalled before applying it, and was then replaced

**How it showed.** A leader's apply worker stalled on a hold of 2 s. Three seconds later a read still missed the hold, and the leader was killed. The next one had it expire at once.

**Found by.** An independent attempt on the fix of [late-commit-forgets-id](late-commit-forgets-id.md).

**Cause.** A follower took an entry to have taken effect once it was committed. Reads see it only once the leader has applied it. A replica that started made the same mistake with all that it had applied itself.

**Fix.** Appends and heartbeats carry the leader's applied index, and a follower's clock goes by that. A leader does not quiesce until its followers have heard the last, or their clocks would stand until its next entry.

**Test.** Scenario `hold-behind-stalled-leader`, which catches the mutant `follower-counts-from-commit`; `TestFollowersHearOfALateApplyBeforeTheLeaderQuiesces`.

**Cost.** A few bytes in each append, which changes the nodes' wire format. One more heartbeat, if an entry is applied late.

**Tried and failed.** Nothing.

**Later.** With [ticks](../ticks.md) a ttl counts from sending. A stall can use it up and a fault can lengthen it, as a stated rule.
