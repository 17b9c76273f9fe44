# A full follower never caught up, though the deletes that it had missed would have left it half empty

**How it showed.** With no fault, three ranges grew to 115 MiB each on disks of 900, 900 and 400 MiB. The small one filled and fell behind, and 40% of the keys were deleted.
It stayed at 42 MiB free, with all three ranges under-replicated. With one more node stopped, they took no command.

**Found by.** An independent attack on the fixes of the store.

**Cause.** There were two. A snapshot is written beside the state that it replaces, and only [the room that is no longer kept for a range](overwrites-fill-small-disk.md) had made it fit.
That also stopped a follower that was not full, but had less free than the range's size. And while the leader's log reached back, no snapshot was offered, and the follower declined the writes that came before the deletes.

**Fix.** A leader offers a snapshot to a full follower that has declined the same entries for 13 s. As before, that takes only one which is smaller than its state.
A follower that has room for a snapshot only in place of its state says so, and keeps the state, since it votes. If it still says so 5 s later, its leader counts it as lost.
The rebalancer then removes it, only while a majority works without it, and adds it anew. A full follower says so only if the range has shrunk by an eighth, or it would be rebuilt for ever; and only if it would not be full without that state.

**Test.** `TestAFullFollowerCatchesUpWithTheDeletesThatItHasMissed` and `TestAFollowerCatchesUpThoughItsRangeIsLargerThanTheRoomLeft` fail without the fix.
`TestAFullFollowerKeepsItsStateIfLittleWouldBeGained` and `TestAFullFollowerKeepsItsStateWhileNoMajorityWorksWithoutIt` hold its limits.
The fixture of `replica`, which allowed no snapshot at all, now allows that offer, and refuses it.
On real processes the small node was current within 12 s of the deletes, with 120 MiB free, both with the log and without it.

**Cost.** The range has one voter fewer until the node, or another, has been sent it. [The room is kept for it meanwhile](freed-room-is-taken.md).
Should one of the two voters then be lost for good, it takes `larch recover`, where before it took room on the full disk. No write is lost by that, since both had each.

The answer is a new outcome of a snapshot, in wire format 8. A sender that does not know it takes it for a failure.

**Tried and failed.** At first a follower was removed even if it stayed full without its replica. An independent attack showed that it was then never added again, so that one more stopped node ended reads and sales
(`TestAFullFollowerIsReplacedOnlyIfItCanBeAddedAgain`). On paper, letting the follower drop its state by itself. It cannot know that the others still have what it acknowledged; a change of members proves that.

**Since then** such a follower is no longer removed: it [erases its state in place](../headroom.md), and the tests have changed with that.
