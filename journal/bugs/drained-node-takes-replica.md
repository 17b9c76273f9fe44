# A node that had been drained was given a range's only replica

**How it showed.** In the simulator, with `--replicas 1`. A leader was paused just after a node had agreed to take a range. That node was then drained, and held nothing, so it could have been removed and wiped.
The leader woke and finished its move, and for a moment the drained node had the only copy.

**Found by.** Staging [a suspicion](../suspected.md).

**Cause.** Only the leader looked at the node's state, and only as it planned the move.

**Fix.** With one replica of each range, a node that is draining or removed refuses the snapshot that would begin a new replica, unless the others are too few to do without it. The leader drops that learner, and plans again.

**Test.** `TestAMoveThatWasAgreedBeforeADrainLeavesTheNodeEmpty`.

**Cost.** None.

**Tried and failed.** Doing so with three replicas too, where nothing can be lost and the replica just moves on. In one seed, voters that had yet to apply the learner's adding then waited for its answer for good.
By reading: to refuse the offer comes too early, since this one was made before the drain. To have the leader look again is a race with its gossip.
