# The only current node set its data aside

**Found by.** An independent review of disks.

**How it showed.** Two nodes fell back to old machines, and the third restarted on its intact disk. It took their history, and 8
of 8 counts lost their sales.

**Cause.** An outnumbered node gave way unless its process had seen the seed go further. A restart forgot that.

**Fix.** `mayBeLastWitness` goes by the incarnations on disk. A folder that has met runs which the seed's side has forgotten keeps
its data, unless that side has gone on with another folder of the same node. The one other exception is a folder whose own run is
unknown to them, which hears nobody, and which is refused by a node that has not gone back.

**Test.** `TestTheLastWitnessOfAHistoryDoesNotGiveWay`.

**What failed.** The first fix took any folder that had just changed its address for a clone. That left a sound folder unprotected
after a move.

**Cost.** A clone that comes home waits to be emptied by hand if its seeds have restarted since they last heard its original.

**Not covered.** A sound folder looks like such a clone if it rebooted, and other nodes moved and fell back, all while that
bystander was away. Scenario `clones-come-home` requires the clone to be replaced.

**A test that was wrong.** The first story of that scenario required a folder to set itself aside where all five nodes might have
moved, and four fallen back. It now requires that folder to keep its data and serve nothing.
