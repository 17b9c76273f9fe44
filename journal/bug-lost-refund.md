# Open: a hold that was granted on slow disks can keep a margin that it did not need

**This is open.** Scenario `known-issue-lost-refund` shows it, and is expected to fail. A hold is late, and never early.

**How it shows.** A range's entries take over a quarter of a second, so a new hold is lent [a long margin](bug-slow-spell-lengthens-holds.md). Before the next entry has refunded it,
the hold is extended or goes to a child, or a leader is elected that has just restarted. The hold is late by up to twice what the range's entries had been taking, and at most 10 s.

**Found by.** Its developer, while mending that bug.

**Tried and failed.** Lending nothing: margins of at most 500 ms, with the rest of each wait [regained](bug-hiccups-add-up-in-holds.md). A hold is then postponed by time that was lost after it had taken effect,
and with syncs of 0.9 s it was shown 2.2 s late, though nothing else had gone wrong.

**Why it is open.** Only the process that applied the entry knows how long that waited. A row does not say that its hold has a loan, so [reads cannot wait](bug-expiry-needs-an-entry.md) for one that nobody remembers.
To keep the loans in a range's state, and the leader's applied index in each stamp, would let any replica refund them. That changes both formats, and has not been built.
