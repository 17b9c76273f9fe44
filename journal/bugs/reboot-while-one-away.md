# A reboot while another machine is away leaves their ranges waiting

**How it showed.** One of three nodes is away, and a second reboots with its disk intact. Two of three are up with every write, and their ranges refuse commands until the first returns.

**Cause.** A reboot clears the machine's mark, so the disk is unverified, and its replicas wait for every other member's answer before they vote.

**Why no fix is possible.** In a twin case the rebooted machine comes back on an older image of its disk, and it and the absent node alone had a later write. The two nodes that are up have the same files and get the same messages in both cases, and going on would lose that write. A node's behaviour depends only on what it sees, so whatever ends the wait here ends it there too.
A right answer counts for more than availability, so the wait stays.

**Tried and failed.** On paper, a mark that a clean stop syncs to a disk. It is rolled back with the machine's image, and [such a mark has lost writes](marks-inside-data.md).

**What to do.** Bring the absent node back. If you know that the disk was not rolled back, `larch recover` ends the wait. Reboot only after `larch status --wait`.

**Test.** The scenario `known-issue-reboot-while-one-away` is expected to fail. The twin is in `old-disk`.

**Found by.** An independent review.

**Closed** for planned reboots, over which [a node lends its mark](../lent-marks.md). The scenario is now `reboot-while-one-away`, and passes. After a crash the range still waits, until an operator ends that.
