# Copies in `aside/` filled the disks of nodes that returned after `larch recover`

**How it showed.** Three disks were half full. Two nodes were given up, and returned on their old folders. Their copies took the last byte, 14 ranges of 20 refused writes,
and 6 stayed on one replica, until somebody emptied `aside/`.

**Found by.** An independent review of the operator's tools.

**Cause.** Each copy was compared with the quota alone, and claimed none of it. The room that an erased replica left counted as free, though its successor needs it. A copy that failed stayed, half written.
The copy of a replica that had diverged asked for no room at all.

**Fix.** Either kind of copy claims its room, and draws on that claim. It is made only if the disk will be well clear of full once the state is as large again as it was. One that fails is deleted.

**Test.** `TestCopiesThatAreKeptAsideLeaveRoomToRebuildTheirReplicas`, with a mutant. On real processes each node now keeps 71 MiB of its 280, and is rebuilt.

**Cost.** On a disk that is over about two fifths full, some replicas get no copy, and the log names them. Copy such a folder elsewhere before its node starts, if you want to study it.

**Not covered.** A corrupt store that is moved to `aside/` whole, which is [another bug](aside-blocks-rebuild.md).

**Tried and failed.** Nothing.
