# A reboot just after a new disk has been admitted leaves its ranges waiting

This is [the same wait](reboot-after-new-disk.md) a moment later: the empty folder is a member, but its ranges still list the lost replicas. The argument, the attempt and the remedy are the same.

**Test.** The scenario `known-issue-reboot-after-disk-replaced` is expected to fail.

**Found by.** An independent review.

**Closed** for planned reboots, over which [a node lends its mark](../lent-marks.md). The scenario is now `reboot-after-disk-replaced`, and passes. After a crash the range still waits, until an operator ends that.
