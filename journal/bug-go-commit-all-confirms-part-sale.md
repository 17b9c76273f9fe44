# A commit of all that was reserved succeeds after a commit of part

**How it showed.** Four were reserved and one sold. `CommitCart` by keys alone then returns nil, as does a `ReserveCart` of the one. No count changes.

**Found by.** An independent review of the fixes.

**Cause.** A committed record has only what was sold, which the client takes for what was reserved.

**Fix.** None yet. The record and `CART.GET` would have to say whether anything was released.

**Test.** `TestACommitOfAllIsRefusedAfterACommitOfPart`, which is expected to fail.
