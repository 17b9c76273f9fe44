# A recovery took the generation of an interrupted one

**How it showed.** In a simulated run, one `larch recover` took effect on n1 alone, which crashed. The next gave n1 up. When n1 started all the same, the nodes that were serving froze, and not n1.

**Found by.** The simulator's audit of descriptors, which saw two directories at one epoch.

**Cause.** A plan's generation is the operator's clock in seconds, or one more than any that the nodes know of. The second run's first look allowed for the interrupted plan. But freezing the nodes
again drops that plan, and the plan that counts was made afterwards, from the clock alone. It takes a first plan that is not behind the second run's clock.

**Fix.** The plan that counts begins from the lineage of the one that was confirmed.

**Test.** The scenario `recover-outranks-interrupted-plan`.
