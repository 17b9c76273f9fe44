# A full voter that has fallen behind a large range does not catch up

**How it shows.** Holds took over half of three equal disks of 300 MiB. One node was paused for 4 s, and the others trimmed their logs. It had 57 to 71 MiB free, and was still behind after 290 quiet seconds.
`larch status` says that it is behind. The range serves, but takes no write if it loses another node. No answer is wrong.

**Found by.** An independent review of the core.

**Cause.** The snapshot has no room beside the old state. A voter on a full disk [is removed and added anew](no-room-for-snapshot.md) only if its range has shrunk by an eighth, and this one has not.

**Tried and failed.** We let it be replaced unless the range had grown by an eighth. The test below then caught up, but `TestAFullFollowerKeepsItsStateIfLittleWouldBeGained` failed:
a voter was removed from a disk that would be about as full afterwards. Such a node is apt to fall behind again, and each rebuild leaves the range with two voters.
If one of those is then lost for good, it takes `larch recover`, where a stale voter needs only space. We judged that worse than the wait.

**Not tried.** Replacing it only once the range has been quiet for a while.

**What to do.** Give the node space, or add a node.

**Test.** `TestAFullVoterCatchesUpWithARangeThatHasNotShrunk`, which is expected to fail.

**Closed.** The voter [erases its state and stays a member](../headroom.md#a-full-voter-erases-its-state-and-stays-a-member). The test passes.
