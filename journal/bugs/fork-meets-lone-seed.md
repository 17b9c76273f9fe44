# A recovered copy is believed by a node that has no majority, and has not seen the original go further

**How it showed.** A staging cluster is made from one folder with `recover`. It is given production's `--join` while its original and another of production's three nodes are both down. The third takes it for the survivor, and its replicas are replaced by staging's.

**Cause.** A node [proves that there are two clusters](staging-folder-rewrites-production.md) by a read of its own directory, which needs a majority. Or it does by [having seen the original go further](recovered-copy-overrules-cluster.md).
That leaves a node that has restarted since, and an original that had written nothing more by its last heartbeat. [A majority that is just back](fork-meets-seeds-just-back.md) can make no proof either.

**Why no fix is possible.** In the twin the lone node is one that was given up, and the other is the real survivor, which has moved and been recovered. The lone node has the same folder and hears the same words, and must be rebuilt.
A record on disk would not help a node that has restarted, since the real survivor may be a backup.

To refuse in both would shut out every node that returns alone to a survivor that has moved, though it is promised to catch up within 60 s. The twin's second node would then return too, and the two serve old counts.

**Tried.** A dated record on disk was [built, and undone](fork-at-own-address.md). A proof is remembered, so a copy that was ever turned away stays so. A copy that has moved the seed itself, or a node that it hears, is turned away without a majority. The replaced replicas are written to `aside/` if there is room.

**What to do.** Make staging clusters with `larch export` and `larch import`, and give them a certificate authority of their own.

**Test.** The scenario `known-issue-fork-meets-lone-seed` is expected to fail. The twin is the last story of `forked-copy-reformed`.

**Found by.** Mending other bugs.

**Closed** by [keeping two histories apart](../two-histories.md). A copy or a clone that is recovered at a new address gets another
cluster id. Scenario: `fork-meets-lone-seed`.
