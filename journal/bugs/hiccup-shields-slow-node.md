# One pause of a neighbour kept a slow node leading

It came with [the allowance for pauses](../a-pause-is-no-overload.md#liveness), and was never released. It cost only latency.

**Found by** an independent review of that change.

**How it showed.** One node stood still once, for half a second. Another was then stopped for 150 ms in every 400, and kept its leaderships for 30 s. After a first fix it kept them for 6 s. The manual promises 3.

**Cause.** A node was excused until it had lost five times as much as half of its neighbours, and of two neighbours one is half. That is meant for machines that all keep pausing, but it asked for no more than one pause.

**Fix.** It takes three pauses to make a node slow, so a neighbour with two or fewer in the last minute excuses nobody.
That rule alone had a withdrawal in 3 seeds of 15, as pauses began on all nodes at once. So such hiccups still count while most of the neighbours have had one in the same two seconds.

**The cost.** As pauses begin on all nodes, 1 seed of 24 has one node withdraw, where none did. A node whose neighbours keep pausing is still excused: its worst two seconds look the same as theirs.

**Test.** `TestHiccupsOfANeighbourDoNotExcuseANodeThatKeepsPausing`.
