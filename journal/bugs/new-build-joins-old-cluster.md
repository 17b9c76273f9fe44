# A node was admitted to a cluster of another format, and could talk to nobody

**How it showed.** A new build on an empty folder joined a cluster of `3ab6a5b`. It served nothing, `status --wait` succeeded, and once it was stopped it had to be removed.

**Found by.** An independent review of the operator's tools.

**Cause.** Only the nodes' own connections checked the wire format. Joining and `larch init` go through gRPC.

**Fix.** A node's profile says its format. A seed refuses any but its own; a newcomer first asks the seed's, since an older seed checks nothing; and `larch init` refuses nodes that differ.

**Test.** `TestANodeJoinsNoClusterOfAnotherFormat`. The seed's refusal has no test of its own, and was seen with the two builds.

**Cost.** One more call when a node first joins.
