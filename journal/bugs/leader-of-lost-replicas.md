# An idle leader whose followers had both lost their replicas went on looking well, and `larch recover` passed it over

**How it showed.** Two machines were rebuilt in empty folders in turn, and then got their old disks back. `recover` brought back 20 ranges of 21. The last had a leader
that could commit nothing, and `status --wait` failed.

**Cause.** The followers' nodes were live, so the leader counted them. Their replicas were lost, so it had nothing to tell them, and quiesced. Raft steps a leader down only when it is ticked.

**Fix.** A leader quiesces only if the followers that can still work make a majority with it.

**Test.** `TestAnIdleLeaderStepsDownOnceItsMajorityIsLost`.

**Cost.** None.

**Found by.** Mending other bugs.
