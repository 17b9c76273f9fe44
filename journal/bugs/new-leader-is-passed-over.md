# A client passed over a new leader that had once handed its ranges on

**How it showed.** A region was cut off, or could not hear, and another elected a leader in about a second. One store's callers still failed for up to 12.8 s. No answer was wrong.

**Found by.** [Tracing the slowest commands after a region's loss](../the-tail-across-regions.md#after-a-regions-loss).

**Cause.** A router takes a node that has sent two commands on to have resigned all its leaderships, as a slow one does, and begins new commands elsewhere. Only a command that the node served cleared that mark.
A node gets the mark whenever a leadership goes home from it, and a client that is bound to a store may not ask it again until the next failover. Each new command then went to the old leader, to a follower, and only then
to the new leader, which takes most of 250 ms. A range that seems leaderless is sent one copy in 20 ms, and new commands took those turns. An answer that came after its caller's deadline taught the router nothing.

**Fix.** A redirect that names a node as leader clears its mark. A late answer shows who leads, like any other.

**Test.** `TestANodeThatHandedItsRangeOnIsAskedOnceAnotherNamesItLeader`, `TestAnAnswerThatComesAfterItsCallHasEndedShowsWhoLeads` and `TestABusyStoreIsServedWithinThreeSecondsByARegionThatHasLedItBefore`.
The simulator's older test of a region's loss missed it, since its callers had never seen a leadership move.

**Cost.** None was measured. A slow node that still leads one range may be asked about two more that it has given up.
