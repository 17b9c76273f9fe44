# An overloaded trial of carts said that it had sold nothing

**Found by.** [Timing carts](../timing-carts.md): one run of six reported no sale at 48,000 carts a second.

**Cause.** The load generator's own. It ends a trial once 20,000 carts are under way, and it counted as sold only those that began after the warm-up of 2 s.
At twice what the cluster can serve, the trial ends within the warm-up. That run's output was not kept, but the same rate gives "0 sold" again, on a cluster that sells thousands.

**Fix.** It counts every cart that is sold.

**Test.** `TestCartsOfTheWarmUpCountAsSold`.
