# A rebuilt replica that fell behind before it voted stayed a learner

**How it showed.** Holds on one product took half of three disks of 300 MiB, and were extended as fast as they could be. A follower fell behind, [was removed and sent anew](no-room-for-snapshot.md), and fell behind the log again before it voted.
After a quiet minute the range still had two voters, and with one of those stopped it refused even reads. That was so in two runs of nine. No answer was wrong.

**Found by.** An independent attack on [the room that is kept for a rebuild](freed-room-is-taken.md).

**Cause.** A full node has a replica replaced only if its range has shrunk by an eighth, since even a stale voter confirms reads. That was asked of a learner too, which is of no use until it has caught up. The room kept for it could itself make the node count as full.

**Fix.** A learner is replaced whenever its snapshot fits in its place.

**Test.** `TestARebuiltReplicaThatFallsBehindBeforeItVotesIsSentAgain`. On real processes, with the follower paused for 12 s to bring it about, the range had three voters 15 s after the writes ended, in two runs of two. Without the fix it had two after a minute, in both.

**Cost.** For as long as writes outrun it, such a replica is sent again and again, and its range has a voter fewer.

**Since then** such a follower is no longer removed: it [erases its state in place](../headroom.md), and the tests have changed with that.
