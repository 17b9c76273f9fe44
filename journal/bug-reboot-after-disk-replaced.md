# Open: a reboot just after a new disk has been admitted leaves its ranges waiting

This is [the same wait](bug-reboot-after-new-disk.md) a moment later: the empty folder is a member, but its ranges still list the lost replicas. The argument, the attempt and the remedy are the same.

**Test.** The scenario `known-issue-reboot-after-disk-replaced` is expected to fail.

**Found by.** An independent review.
