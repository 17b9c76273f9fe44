# A node that returned after `larch recover` undid later writes, and differed from the others

**How it showed.** `recover` stopped the wait for n1, and a delivery was acknowledged. n1 returned with a log of later terms. Keys were served without the delivery, and the replicas differed.

**Cause.** To stop waiting was to let two histories share one membership.

**Fix.** The range is reformed instead, which removes the absent member before anything is served. The members that were heard are halted first, so it cannot make a majority with them either. [The design](recover-then-heal-erases-range.md).
Placement used to leave a range as it was while every copyset had a node down. It now gives one that has too few voters those nodes that are up.

**Test.** The scenarios `recover-shuts-out-absent` and `recover-ends-waits`, and the mutant `halted-replica-votes`.

**Cost.** Ending a wait now copies the range to its other members, where it used to take an election. Until the first copy has been made, writes are on one disk.

**Found by.** An independent review.
