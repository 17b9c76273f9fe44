# A node that waited with a corrupt store served gRPC with no limits

**How it showed.** An independent review suspected it, by reading.

**Cause.** It made a gRPC server of its own, with none of a running node's options.

**Fix.** It uses those options, takes as many connections as a running node, and refuses each call at its headers, as a stranger's.

**Test.** `TestANodeWithACorruptStoreBoundsItsCallers`.

**Cost.** None.

**Found by.** An independent review.
