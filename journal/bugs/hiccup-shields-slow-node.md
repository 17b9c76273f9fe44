# One pause of a neighbour kept a slow node leading

It came with [the allowance for pauses](../a-pause-is-no-overload.md#liveness), and was never released. It cost only latency.

**Found by** an independent review of that change.

**How it showed.** One node stood still once, for half a second. Another was then stopped for 150 ms in every 400, and kept its leaderships for 30 s. After a first fix it kept them for 6 s. The manual promises 3.

**Cause.** A node was excused until it had lost five times as much as half of its neighbours, and of two neighbours one is half. That is meant for machines that all keep pausing, but it asked for no more than one pause.

**Fix.** It takes three pauses to make a node slow, so a neighbour with two or fewer in the last minute excuses nobody.
That rule alone had a withdrawal in 3 seeds of 15, as pauses began on all nodes at once. So such hiccups still count while most of the neighbours have had one in the same two seconds.

**The cost.** As pauses begin on all nodes, 1 seed of 24 has one node withdraw, where none did. A node whose neighbours keep pausing is still excused: its worst two seconds look the same as theirs.

**A neighbour that is well again.** A second review had one node pause for 10 s, and run well for 15. Another that then turned slow led for 29 s, since 25 pauses take 150 s to fade to two.
A habit now lapses after ten seconds without a pause. To end it after five of the node's own intervals would need no constant, but would move leaderships with each spell where hosts steal in turn.
So a node that turns slow within seven seconds of a neighbour's recovery leads for up to ten.

**Tests.** `TestHiccupsOfANeighbourDoNotExcuseANodeThatKeepsPausing` and `TestANeighbourThatIsWellAgainExcusesNobody`.
