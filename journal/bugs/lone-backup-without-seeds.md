# A backup from when a node was alone serves its old counts, if it has no `--join` and nobody dials it

**How it showed.** The founder of a cluster is restored from a backup of before the others joined. It has no `--join`, and they are down, cut off, or have long since replaced it. After 3 s it leads every range, and later takes them for a cluster of copies.

**Found by.** Mending [the case in which it can hear of them](old-disk-of-only-member.md).

**Why no fix is possible.** In the twin, nobody ever joined, and the node has only rebooted. It has the same folder and the same flags, and hears nothing in both.

To refuse in both would be no wait, since there is nobody to wait for. The twin is a whole cluster, with every node up, every disk intact and no partition, which is promised to take writes within 60 s; it would never do so after any reboot.

**What was mended.** A node that has a `--join` [waits for every seed](only-voter-trusts-its-mark.md), even with a valid mark.

**What to do.** Give the first node a `--join` once others have joined. Then it waits for them.

**Test.** `TestAFounderOnItsFirstBackupWaitsForNodesThatAreDown` is expected to fail. The twin is the third story of `old-disk-of-only-member`.

**Closed** by [keeping two histories apart](../two-histories.md). A range's only voter that has no mark waits for `larch recover`,
except with `--replicas 1`. The test now passes.
