# The room kept for a rebuilt replica kept it from being sent again

**How it showed.** Holds took over half of three disks of 300 MiB, and were being extended. A node was paused for 4 s, and so was rebuilt.
In three runs of four it stayed a learner through 70 quiet seconds, and with a voter stopped the range refused reads. It healed after about four minutes. No answer was wrong.

**Found by.** An independent review of the core, in an attack on [the fix for such learners](rebuilt-replica-stays-learner.md).

**Cause.** A learner that has fallen behind is replaced if its snapshot fits in its place. All [the room that is kept for rebuilds](freed-room-is-taken.md) counted as taken in that sum, even what was kept for this very range.
So the snapshot did not fit until the rebuild was given up.

**Fix.** A range's own part of that room counts as free to it. What is kept for other ranges, and for the journal, does not.

**Test.** `TestTheRoomKeptForALearnerDoesNotCountAgainstIt` fails without the fix.

**Cost.** None that is new. [A full voter can still stay behind](full-voter-stays-behind.md).

**Since then** such a follower is no longer removed: it [erases its state in place](../headroom.md), and the tests have changed with that.
