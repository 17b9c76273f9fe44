# Two slow survivors split their votes again and again

**How it showed.** Every sync took 2 s, and one disk of three hung. In eight simulated runs, other nodes led all ranges only after 28 to 58 s.

**Found by.** An independent review. It was left over from [an earlier fix](hung-disk-among-slow-keeps-ranges.md).

**Cause.** Raft gives a replica its own pre-vote only after a sync. In that time each survivor got the other's, and both stood. A candidate that was syncing its vote also let its rival begin a later term.

**Fix.** A slow disk that works takes its own pre-vote at once. A candidate ignores rivals' pre-votes until its vote is synced, and an election is given four syncs. It now takes 12 to 14 s.
The last two alone gave 14 to 44 s. This was not run on real processes.

**Cost.** None. What remains is the time to call the disk hung, and one election.

**Test.** `TestNoVoteIsSplitWhenADiskHangsAmongVerySlowOnes`.
