# A brief network partition restarted a rebuild

**Found by** an independent review of storage.

**How it showed.** A node that was being rebuilt was cut off for 3 s in every 20. After 151 s and 287 MiB it still lacked a range of 60 MiB.

**Cause.** A move was abandoned as soon as its learner's node fell silent, and the next round removed the learner. Nothing ended that learner's snapshot, so it ran to its end and was erased, while the next learner's was refused.

**Fix.** A move waits for a silent learner while its snapshot is alive, for at most as long as the copying has had. That is the rule by which a transfer itself waits, and it needs no new constant. A transfer also ends when its member leaves the range.
The same rebuild now takes 34 s and 61 MiB, against 30 s and 61 MiB without partitions.

The snapshot's life alone is not the bound, since transfers to a dead node queue, and fail only 32 at a time.

**Cost.** If the learner's node has really died, the range looks for another later: by as long as the copying had lasted, and by about two minutes at most.

**Tests.** `TestABriefPartitionDoesNotRestartARebuild` and `TestATransferEndsWhenItsMemberLeavesTheRange`.
