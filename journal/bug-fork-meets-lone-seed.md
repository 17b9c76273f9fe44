# Open: a recovered copy is believed by a node that first meets it without a majority

**How it showed.** A staging cluster is made from one folder with `recover`. It is given production's `--join` while its original and another of production's three nodes are both down. The third takes it for the survivor, and its replicas are replaced by staging's.

**Cause.** A node [proves that there are two clusters](bug-staging-folder-rewrites-production.md) by a read of its own directory, which needs a majority.

**Why no fix is possible.** In the twin the lone node is one that was given up, and the other is the real survivor, which has moved and been recovered. The lone node has the same folder and hears the same words, and must be rebuilt.
The twin needs the original not to have run since it was copied. Where it has, a record of each node's progress could tell the two apart; Larch keeps none, and that has not been tried.

**Tried.** A proof is remembered, so a copy that was ever turned away stays so. A copy that has moved the seed itself, or a node that it hears, is turned away without a majority. The replaced replicas are written to `aside/` if there is room.

**What to do.** Make staging clusters with `larch export` and `larch import`, and give them a certificate authority of their own.

**Test.** The scenario `known-issue-fork-meets-lone-seed` is expected to fail. The twin is the last story of `forked-copy-reformed`.
