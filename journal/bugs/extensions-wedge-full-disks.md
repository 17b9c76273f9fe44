# Extending holds used up the reserve of full disks for good

**How it showed.** Day-long holds filled three disks of 300 MiB, and were then extended, which a full disk allows. That used up the reserve. Then `STOCK.RELEASE` and `STOCK.COMMIT` were refused too, until the holds had expired. No answer was wrong.

**Found by.** An independent attack on [the passes of ids](long-holds-wedge-full-disks.md). The build before those failed too.

**Cause.** An extension writes a hold's record anew, and nothing counted the old one as garbage. Growth began a pass only for the rows.

**Fix.** Growth by an eighth begins a pass for the ids too, if there is no room to merge them. An exhausted node makes a pass over any ids that it has saved to since the last.

**Test.** `TestExtendedHoldsGiveBackTheRoomOfTheirOldRecords`. In the review's case, on real processes, each of 1.1 million holds was extended three times and then released.

**Cost.** A node that is short of room rewrites its larger trees of ids more often, and an exhausted one may do so for nothing.
