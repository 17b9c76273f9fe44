# Two nodes that start without their disks, one after the other, leave their ranges waiting

**How it showed.** Two machines reboot ten seconds apart, and both nodes start before their disks are mounted. With the disks back, all three nodes are up and the ranges wait for `larch recover`.

**Cause.** The cluster could do without the first, so it was rebuilt in its empty folder and took part in writes there. Its real disk is now an old one, and cannot answer for those writes. The second has rebooted, and needs that answer.

**Why no fix is possible.** It is [the same wait](reboot-after-new-disk.md), with the same twin: the folder in which the first node was rebuilt is the disk that is lost.

**What to do.** `larch recover` ends the wait. Have the service manager require the mount before it starts a node, as `deploy/larch.service` does.

**Test.** The scenario `known-issue-mounts-lost-in-turn` is expected to fail.

**Found by.** An independent review.

**Closed in part.** The story above ends by itself after planned reboots, since [the second node gets its mark back](../lent-marks.md): see the scenario `mounts-lost-in-turn`.
But the trace of the older scenario shows that its second node is rebuilt too, within five seconds. The mounts then hide the folders of two of the range's three replicas,
which alone may have a write. No mark can make it safe to go on from there, so that scenario is still expected to fail.

**Closed** by not rebuilding such nodes at all. We had taken it that an empty folder under a missing mount looks just like a new disk. It does not: it is on another file system.
Each node now records its mount point in the directory. An empty folder that this mount would hide refuses the node's id and exits, unless given `--moved`. See the scenario `mounts-missed-in-turn`.
A pause between one rebuild and the next was rejected: no length is right, and it would delay every honest replacement of two disks in turn.

**What stays.** A node in a container cannot see its host's mounts. There the story is that of two new disks which are then both taken away, and the third node cannot know that they took no write without it.
The wait is the price of never serving an old count. The scenario `rebuilt-disks-taken-away` has both twins, and expects the first to fail.
