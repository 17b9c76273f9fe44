# New neighbours can make cluster time leap, and writes are refused

This was open for an id window after a node has started, or cluster time has leapt. `TestTheNewNeighboursOfAYoungNodeDoNotMakeClusterTimeLeap` shows that, and is expected to fail.

**How it showed.** Among 36 nodes with a window of 10 s, and with no fault, 4 to 19% of writes got `TRYAGAIN` in the five seconds after some ranges had split. No answer was wrong.

**Found by.** An independent review.

**Cause.** A node that got replicas met several new neighbours at once, and had too few [witnesses](suspended-node-after-outage.md) for them. It took each for silent since its own start, and leapt by that, up to a window.
A leap ages every write in hand in the cluster. One of over half a window also voids [what each node has heard of the others' clocks](distant-nodes-sleep-in-turn.md), until it hears again.
With the default window, on nodes that had run for five minutes, 11% were refused.

**Fix.** A node that was no neighbour has not been silent, if its clock is known to have been near ours throughout the last window (`Readings.Steady`).
That is the proof by which a node without a replica would send it any of those writes.

**Test.** `TestNewNeighboursDoNotMakeClusterTimeLeap`, which failed before, and `TestANodeIsSteadyOnlyIfItWasNearForAWholeWindow`. The review's case had 19 leaps before, and 7 with the default window. Both now have none, and no refusal.

**Why the rest is open.** A node that has started, or has leapt, has heard too little to vouch for the whole of the last window. To leave out the leap there could let a write apply twice.
The new neighbour could be refused just the timestamps that nothing vouches for. But it must then be no witness for those either, and that has not been built.

**Closed.** By [ticks](../ticks.md): nothing leaps. `TestNeitherARestartNorNewNeighboursHaveAWriteRefused`.
