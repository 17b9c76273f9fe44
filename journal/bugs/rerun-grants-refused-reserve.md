# The rerun of a lost cart is granted a reserve that had been refused

**Found by** an independent review of carts after a recovery.

**How it shows.** A recovery loses a committed cart's record, and one key's part. The caller runs the cart again. A reserve that was refused is now granted, however large it is.
That replaces the lines, so the part sale after it gets `MISMATCH`, and the key that lost the sale never makes it. A new cart under that name and a lower version is taken for the rerun too.

**Cause.** A key that has had the commit says yes to every earlier version, since the stock that they had may have been sold since. It does not remember which it refused.

**What was weighed.** Checking such a reserve against today's stock refuses the commoner rerun, whose reserve was granted and whose goods are gone, and so loses the same sale.
To tell them apart, a key would have to keep its refusals for the id window. A sold-out product would then store a record for every shopper who missed it. That is untried.

**Test.** `TestKnownIssueTheRerunOfALostCartIsGrantedWhatWasRefused`, which is expected to fail. Leaving refused reserves out of a rerun avoids it.

**From format 11** [the rerun is granted nothing](../carts-in-doubt.md): `TestTheRerunOfALostCartIsGrantedNothing`. The expected failure remains for ranges that have yet to be finalized.
