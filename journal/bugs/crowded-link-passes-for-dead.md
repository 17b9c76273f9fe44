# In a large cluster, a crowded link passed for dead, and every node gave up its leaderships

**Found by** [the whole shop](../the-whole-shop-by-carts.md), on 60 servers. It cost availability, and no answer.

**How it showed.** Several times in 20 minutes, 30,000 to 45,000 leaderships moved within 10 s, of 20,600 in all. Up to 57 nodes then refused 400,000 attempts a second, and about half of them lowered their capacities.
No node logged a cause. The problem `dead-link` showed in five samples.

**Cause.** A node with a dead link gives up all its leaderships. A link counted as dead if a ping had come back by a detour before it came back directly, and no heartbeats were arriving.
The code asked whether the other node was a live neighbour, and so took one that was no neighbour for silent. On a few nodes all are neighbours. On 60, a cart's driver calls 45 nodes that send it no heartbeats.
So whenever one node read its links 200 ms late, some of its callers gave up everything. Those who took that over were then late themselves.

**Fix.** Only a neighbour's missing heartbeats count. A link to any other node is dead only once it has been severed, after ten seconds, and calls take their detour meanwhile as before.
A neighbour that wakes from a pause has the same race between its two answers. So the direct one now has one more period of pings in which to come, as it already had two seconds after a long absence.

**The cost.** Leaderships leave a dead link 200 ms later.

**Why no test saw it.** The relay's own tests had a third node that was no neighbour, and expected its link to be dead. They now make it one that is silent.

**Tests.** `TestALinkToANodeThatIsNoNeighbourIsDeadOnlyOnceSevered` and `TestANeighbourThatWakesIsNotTakenForADeadLink`.
