# Open: nodes that keep standing still serve nothing while a neighbour is dead

**How it showed.** One node of three was dead. The other two stood still for 2.1 s in every 4, and acknowledged no write in between.

**Found by.** An independent tester, attacking [the wait for news](bug-given-up-pair-serves-at-once.md).

**Cause.** Each standstill of over two seconds begins that wait again, and the dead node is given two seconds each time.

**Tried.** By reading: to count the time that was waited before the last standstill. But `larch recover` may have run during that very one, on the node that seems dead. The pair would then lose writes, which is worse than the wait.

**What to do.** End the standstills, or bring the dead node back.

**Test.** The scenario `known-issue-repeated-stalls-never-serve` is expected to fail.
