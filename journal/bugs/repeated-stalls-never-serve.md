# Nodes that keep standing still or losing touch serve nothing while a neighbour is dead

**How it showed.** One node of three was dead. The other two stood still for 2.1 s in every 4, and acknowledged no write in between.
It is enough that one of them stands still, for 1.8 s in every 3.8: under 50 writes were acknowledged in each spell. And each time that their link dropped for 2 s, they refused calls for 2 to 3 s more.

**Found by.** An independent review, attacking [the wait for news](given-up-pair-serves-at-once.md).

**Cause.** Each standstill of over two seconds begins that wait again. So does [about as long a time of hearing nobody](unplugged-pair-serves-at-once.md), which is how a node sees the standstill of its only living neighbour. The dead node is given two seconds each time.

**Tried.** By reading: to count the time that was waited before the last standstill. But `larch recover` may have run during that very one, on the node that seems dead. The pair would then lose writes, which is worse than the wait. The same holds for a cut, and a node cannot tell its own cut from its neighbour's standstill.

**What to do.** End the standstills, mend the link, or bring the dead node back.

**Test.** The scenario `known-issue-repeated-stalls-never-serve` is expected to fail.

**Closed** by [keeping two histories apart](../two-histories.md). `larch recover` now needs 30 s of silence, so only an absence of 20
s or more is followed by a wait for news. Scenario: `repeated-stalls-still-serve`.
