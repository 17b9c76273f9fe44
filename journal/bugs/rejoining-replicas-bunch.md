# The replicas of a rebooted node could rejoin in bunches

**How it showed.** `TestARebootedNodeDoesNotDeposeAllItsLeadersAtOnce` failed after unrelated changes had moved its random draws: 76 of 300 replicas rejoined within 20 ms, where 75 are allowed and 50 are due.

**Cause.** Each replica drew its moment at random, and random moments bunch. The test had passed by the luck of its seed.

**Fix.** The moment follows from the range's id, by a sequence that spreads any run of ids evenly. The test is unchanged.

**Cost.** None.

**Tried and failed.** Nothing.

**Found by.** The project's own tests.
