# Open: a backup from when a node was alone serves its old counts, if it has no `--join` and nobody dials it

**How it showed.** The founder of a cluster is restored from a backup of before the others joined. It has no `--join`, and they are down, cut off, or have long since replaced it. After 3 s it leads every range, and later takes them for a cluster of copies.
A folder that it left on another machine, with a valid mark, does the same even if it has seeds, so long as they are silent.

**Found by.** Its developer, while mending [the case in which it can hear of them](bug-old-disk-of-only-member.md).

**Why no fix is possible.** In the twin, nobody ever joined, and the node has only rebooted. It has the same folder and the same flags, and hears nothing in both. It must serve, or no cluster of one node would survive a reboot.
With a mark, the twin is the survivor of `larch recover`, whose process has restarted while its seeds are gone for good.

**What to do.** Give the first node a `--join` once others have joined. Then it waits for them.

**Test.** `TestAFounderOnItsFirstBackupWaitsForNodesThatAreDown` is expected to fail. The twin is the last story of `old-disk-of-only-member`.
