# A returning node dropped its merged replicas one at a time

**How it showed.** 100 neighbouring ranges merged while a node was replaced. Back on its disk, it dropped one stale replica every 5 s, and `status --wait` failed meanwhile.

**Found by.** An independent review of splits and merges.

**Cause.** An absorbed replica was kept for its left neighbour to take, even if that one had itself ended. So each pass removed only the head of a chain.

**Fix.** A dismissed neighbour keeps nothing back, and each dismissal looks at the next replica at once. The node is whole in 3 s.

**Test.** The scenario `merged-chain-goes-at-once`.
