# A rebooted voter waits for a learner that never got its replica

**How it shows.** In seed 630367 a range added a learner, and at once the power failed on that node and on a voter. The leader answered that voter's recovery request, and was then lost for good.
The range stayed without a leader, though its other voter was intact and the learner's node was up. No answer is wrong.
That voter had been down for a split, so the child waited too, for the same reason.

**Found by.** Our own run of new seeds. It fails on `0ee2d1f` too. It has not been staged on real processes.

**Cause.** A rebooted voter must hear from every member, and a node cannot answer for a replica that it does not have. Only a leader would send it one.

**Why it is open.** The learner's node has rebooted too, so it cannot show that it never had the replica. With an old disk it would look the same, and might have been promoted and acknowledged writes.
[The last change that let a node answer without a replica](reboot-after-disk-replaced.md) lost writes. This one was found too late to attack another, so none was tried.

**What to do.** Run `larch recover`, which has a remedy for any range whose majority waits. That was not tried on this state.

**Test.** `TestARebootedVoterDoesNotWaitForALearnerThatNeverGotItsReplica` replays the seed, and is expected to fail.

**Closed** for planned reboots, over which [a node lends its mark](../lent-marks.md). The scenario is now `reboot-beside-new-learner`, and passes. After a crash the range still waits, until an operator ends that.
