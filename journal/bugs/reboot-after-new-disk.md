# A reboot just after another node has lost its disk leaves their ranges waiting

**How it showed.** One of three nodes returns with an empty disk, and a second reboots before the ranges have dropped the first. All three are up, two disks have every write, and the ranges wait for `larch recover`.

**Cause.** The rebooted replica waits for the answer of a member whose disk is gone.

**Why no fix is possible.** In a twin case the rebooted machine comes back on an older image, and it and the lost disk alone had a later write. The nodes see the same in both cases. Going on would serve an old count as if nothing had been lost, and the disk that seems lost may only be unmounted. A node's behaviour depends only on what it sees, so whatever ends the wait here ends it there too.
A right answer counts for more than availability, so the wait stays.

**Tried and failed.** An independent review let the new disk answer for the member that it replaces. That committed two entries at one index. It also lost acknowledged sales with a single bad disk, since a replica that had merely been removed counted as lost.

**What to do.** `larch recover` ends the wait. After replacing a disk, reboot nothing until `larch status --wait` succeeds.

**Test.** The scenario `known-issue-reboot-after-new-disk` is expected to fail.

**Found by.** An independent review.

**Closed** for planned reboots, over which [a node lends its mark](../lent-marks.md). The scenario is now `reboot-after-new-disk`, and passes. After a crash the range still waits, until an operator ends that.
