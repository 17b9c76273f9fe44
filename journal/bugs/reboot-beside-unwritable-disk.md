# A reboot beside a disk that can write nothing leaves their ranges waiting

**How it showed.** In the simulator, with one node's log held up. Then a second machine reboots. Their ranges refuse commands until the first can write again, though all three nodes are up.
A disk is in that state if it has no free byte and its file system copies on write, or its log has used up its last segment. Neither was staged on a real disk.

**Found by.** Our own work, as what is left of [the reboot beside a full disk](reboot-beside-full-disk.md).

**Cause.** A rebooted node needs every other member's answer. A member answers only once it has saved the asker's new incarnation, and has logged a record that moves its machine's mark on.
Otherwise it could restart, forget its answer, and count the vote of an older copy of the asker. So a node that can write nothing is as good as [away](reboot-while-one-away.md).

**Tried and failed.** On paper, keeping the incarnation in the machine's mark, which needs no disk. The answer also gives a term and the end of a log as durable, and a node whose log is held up has both only in memory.
That would need a new argument for the safety of recovery, to end a wait in which no answer is wrong.

**What to do.** Free some space on that disk. `larch status` names it.

**Test.** The scenario `known-issue-reboot-beside-unwritable-disk` is expected to fail.

**Closed** for planned reboots, over which [a node lends its mark](../lent-marks.md). The scenario is now `reboot-beside-unwritable-disk`, and passes. After a crash the range still waits, until an operator ends that.
