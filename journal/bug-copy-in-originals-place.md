# A folder from a cluster of copies stopped production, if it was started at its original's address

**How it showed.** Copies of all three folders ran on a network of their own, with the same addresses and no `recover`. One was later started in its original's place. It told the other two that they were old copies, and every range waited.
If production had been rebooted more often than staging, it was admitted instead, and never caught up.

**Found by.** Its developer, while mending [a copy that had moved](bug-unreformed-copy-after-recover.md).

**Cause.** A copy was checked only if it had moved or been reformed.

**Fix.** Every connection now begins with the dialler's history, and the incarnation that its folder had of the listener. It is refused if the listener has seen that node go further, and has itself never had that incarnation:
each has then run with another folder of the other (`Directory.ranApart`).

**Test.** `TestAFolderFromAClusterOfCopiesIsNotHeardInItsOriginalsPlace`.

**Cost.** The greeting of a connection is longer, in wire format 8. If one node has gone back to an old folder, and another is later put back to a backup from before that, the first refuses the second until it has been emptied.

**What is left.** [Listeners that were not copied, or have restarted](bug-copies-come-home.md) since they last heard the original.
