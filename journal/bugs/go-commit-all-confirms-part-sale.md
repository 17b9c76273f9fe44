# A commit of all that was reserved succeeded after a commit of part

**How it showed.** Four were reserved and one sold. `CommitCart` by keys alone then returned nil, as did a `ReserveCart` of the one.

**Found by.** An independent review of the fixes.

**Cause.** A committed record had only what was sold, which the client took for what was reserved.

**Fix.** From format 10 a commit records whether it released anything, and which lines it sold in part. The client reads that with the record.

**Cost.** Up to 34 bytes in the record of a cart that was sold in part.

**Test.** `TestACommitOfAllIsRefusedAfterACommitOfPart`.
