# Abandoned carts expired ever later beside many idle ranges

**How it showed.** Three nodes of 512 MiB had 500 idle ranges, and six stores each abandoned 1,000 carts a second. Three stores' carts fell behind by 0.6 s in every second, while the nodes used 0.28 cores.

**Found by.** An independent review of the limits, on real processes.

**Cause.** The first range with many carts due took half of the driver's memory for its docket, and kept that at each refill. Every other range got the other half divided by the number of ranges led, idle or not.
That was 125 carts. A docket is refilled by a survey at most each 250 ms, so such a range expired under 500 carts a second.

**Fix.** Only ranges that have a docket share that memory, and what a small docket does not need goes to the others. When all the dockets together pass their bound, those that exceed today's share are cut.
The same load is now at most 0.1 s late.

Dividing by the number of dockets would have been simpler. But one cart due in each quiet range would have brought the bug back, and without the cut, the total would have had no fixed bound.

**Cost.** A survey that finds something sorts the sizes of the node's dockets. A command costs nothing more.

**Later.** A range still expired at most one docket for each 250 ms. Surveys now [go on from one another](../indexes-of-carts.md), without a pause.

**Tests.** `TestSteadyExpiriesAreOnTimeBesideACrowdAndManyQuietRanges`, which was 9.8 s late without the fix, and `TestDocketsThatAreCutToShareMemoryLoseNoExpiry`.
