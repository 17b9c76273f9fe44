# A compaction from before a split could strand every replica at a merge

**How it showed.** A range split and was merged again while one compaction was still writing its file. The merge was committed, and the only replica then waited for a snapshot that nobody could send. Replicas see the same writes, so three can be in such a compaction together.

**Found by.** An independent review of merges, by reading.

**Cause.** Each member confirms that its files keep to their own side of the boundary, and checks again as it applies the merge. But a compaction keeps the bounds with which it began. If its inputs were all in memory, no file showed the strays until it was committed, which could be between the two checks.

**Fix.** A range knows the span of each compaction that is under way, and counts one that crosses the boundary as strays. To count every busy run instead would have failed the second check for a harmless compaction that began after the first.

**Test.** The scenario `merge-awaits-compaction-from-before-split`.
