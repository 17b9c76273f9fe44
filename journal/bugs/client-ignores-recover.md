# A running Go client kept the removals and moves that `larch recover` had given up

**How it showed.** The survivor had been removed while it was down. After `recover`, a client that had run all along reached none of 20 keys, and a new one reached all.

**Found by.** An independent attack on the fixes of `larch recover`.

**Cause.** A client keeps the highest epoch of each node's address, and takes a removal for final.

**Fix.** It forgets those epochs when the directory's generation rises. A node of an earlier generation lists no nodes to such a client.

**Test.** `TestWhatLarchRecoverGaveUpDoesNotKeepANodeFromAClient`, which failed before. The node's half has no test of its own.

**Cost.** None.
