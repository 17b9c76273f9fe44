# Open: a machine that wakes alone with all its clocks stopped trusts its old tokens for five seconds

**How it shows.** Until it hears another node, or five seconds have passed, it accepts a token that was revoked while it slept. That gets `AUTH`, the map, the HTTP port, an admin's calls to that node,
and ranges that have their only replica there. [No other leader runs a command for it](bug-unseen-suspension-applies-revoked-writes.md).

It also gets writes to a range that the sleeper still leads, because the others could elect nobody meanwhile. An independent tester staged that with a follower that had rebooted, and 10 writes of 10 were committed.
The leader judges the end of trust by its own clock, and its appends do not carry it. Having followers refuse such appends has not been tried, and the test below shows only the cause.

**Found by.** An independent review.

**Why it is open.** The node is in just the state of one that never slept, and that must accept the token. Only a round trip to another node for each check could tell them apart, and a suspension could come just after that too.
A machine that sets its wall clock before its processes run again is not affected.

**Test.** `TestAMachineThatWakesAloneWithItsClocksStoppedIsUnsure`, which is expected to fail.
