# A range that had lost every replica blocked its keys, and the new disk, for ever

**How it showed.** With `--replicas 1`, a node's disk was replaced. The empty folder waited for its ranges to be served without it, and `recover` had no remedy.

**Cause.** Nothing could create a range that the directory already had.

**Fix.** `recover` creates it anew, empty, in a later [generation](recover-then-heal-erases-range.md). From behind a cut a live range looks lost too, and the directory may not know where it has moved.
So it does that only when every node answers, or an empty folder does at its address. A lost directory is made from the most advanced node's cache.

**Test.** `TestRecoverARangeThatHasNoReplicaLeft` and `TestRecoveryPlans`.

**Cost.** None. A disk that was only unmounted, and comes back afterwards, has its replicas written to `aside/`.

**Found by.** An independent review.
