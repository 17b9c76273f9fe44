# Holds and ids last longer by the time for which their range was down

**This is open.** Scenario `known-issue-outage-stops-time` shows it, and is expected to fail.

**How it shows.** Every node is down for a minute. Afterwards a hold of 10 s is still live, and a name that is past its window of 8 s still gets its first answer.

**Cause.** A range's clock counts only what a running replica has measured.

**Why it is not mended.** After a reboot only a wall clock can say how long a machine was off. Take two clusters, one that was off for an hour and one that was off for a second and whose
wall clocks then jumped by an hour. Their nodes see the same. To expire the first's holds is to end the second's early and forget its ids, which sells stock twice. Late is the safe error.

Where processes restart without a reboot, the machine's raw clock could measure the gap. That would narrow the bug, and has not been built.
