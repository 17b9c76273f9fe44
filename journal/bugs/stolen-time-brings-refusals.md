# Where hosts stole processor time, nodes refused commands beside idle cores, and leaderships did not rest

**How it showed.** On [24 virtual machines](../flat-cost.md#what-stands-in-the-way), 4 to 111 commands in 10,000 were given up, though no server's mean idle time fell below 0.2 of a core.
Two thirds of the refusals came while a node's host took over half a core. Leaderships [went on moving](../capacities.md#capacity-was-a-ratchet), at 250 to 430 in 18 s among about 3,000 ranges.

**Found by.** Those trials. An independent review of the system's limits showed it on three processes, each stopped for a fifth of the time.

**Cause.** Admission took a pause for an overload, and the clients multiplied its refusals. Neighbours took it for a death or a slow machine, and the gauge for a weak one. Each move of a leadership then brought a surge.

**Fix.** [Each of those loops now tells a pause from what it was looking for](../a-pause-is-no-overload.md). That page has the figures and the costs. The 24 machines have not been tried again.

**Wrong guess.** This page used to say that fewer refusals would mean later answers in a real overload. A surge leaves no arrears, so the two can be told apart.

**Tests.** `TestNodesThatAllLoseAFifthOfTheirTimeAnswerEverythingAndKeepTheirLeaderships` joins all the loops. `TestANodeWithRoomRefusesNothingThoughItsHostStealsTime`, `TestNodesWhoseHostsStealTimeComeToRest`,
`TestWindowSitsOutAPauseWhileItsQueueShrinks`, `TestANodeThatIsKnownToPauseIsWaitedForLongerForAMinute` and `TestAColdReadCountsOnceAmongTheCallsUnderWay` each have one.
