# Open: a replica that was removed to make room for itself may not get that room

**How it shows.** Another program had nearly filled a disk of 400 MiB. A replica there [was removed, to be sent anew](bug-no-room-for-snapshot.md), and a second range caught up into the room that it freed.
The first stayed at two voters, in two runs of three, so that with one more node stopped it refused even reads. Before that fix the stale replica would have gone on confirming reads. No answer is wrong.

Under heavy writes, a range that took half of such a disk was also removed and sent again every ten seconds, in one run, and never voted.

**Found by.** An independent attack on that fix, with which it came. The fix stays, since without it such a follower never catches up.

**Why it is open.** Nothing claims the room between the removal and the new snapshot. A claim that lasts from one to the other has not been tried.

**Test.** `TestAFollowerThatIsReplacedKeepsTheRoomThatItHasFreed`, which is expected to fail.
