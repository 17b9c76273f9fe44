# Open: two nodes that start without their disks, one after the other, leave their ranges waiting

**How it showed.** Two machines reboot ten seconds apart, and both nodes start before their disks are mounted. With the disks back, all three nodes are up and the ranges wait for `larch recover`.

**Cause.** The cluster could do without the first, so it was rebuilt in its empty folder and took part in writes there. Its real disk is now an old one, and cannot answer for those writes. The second has rebooted, and needs that answer.

**Why no fix is possible.** It is [the same wait](bug-reboot-after-new-disk.md), with the same twin: the folder in which the first node was rebuilt is the disk that is lost.

**What to do.** `larch recover` ends the wait. Have the service manager require the mount before it starts a node, as `deploy/larch.service` does.

**Test.** The scenario `known-issue-mounts-lost-in-turn` is expected to fail.

**Found by.** An independent review.

**Closed in part.** The story above ends by itself after planned reboots, since [the second node gets its mark back](lent-marks.md): see the scenario `mounts-lost-in-turn`.
But the trace of the older scenario shows that its second node is rebuilt too, within five seconds. The mounts then hide the folders of two of the range's three replicas,
which alone may have a write. No mark can make it safe to go on from there, so that scenario is still expected to fail.
