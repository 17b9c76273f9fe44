# A reboot beside a full node that has missed a split leaves the children waiting

**How it shows.** One node of three is nearly full, and stays up. Ranges split, and then another machine reboots. About half of the children have no leader until the full node is given space.

**Found by.** An independent review of the core.

**Cause.** A full follower declines entries while its range can commit without it, so it has no replica of the child. A node without the replica cannot answer a recovery request, and the rebooted one needs both answers. No answer is wrong.

**Why it is open.** A node that is still in the incarnation in which the child was made, and has never had it, could truthfully answer that its log is empty. But that is a new kind of recovery response, from a node with no log in which to record it.
[The last change that let a node answer without a replica](reboot-after-disk-replaced.md) lost writes, and this one was found too late to be attacked as it should be.

**What to do.** Free some space on the full node. Reboot nothing until `larch status --wait` succeeds.

**Test.** The scenario `known-issue-reboot-beside-missed-split` is expected to fail.

**Closed** for planned reboots, over which [a node lends its mark](../lent-marks.md). The scenario is now `reboot-beside-missed-split`, and passes. After a crash the range still waits, until an operator ends that.
