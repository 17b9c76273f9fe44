# Folders from a cluster of copies were heard at their originals' addresses

**How it showed.** A staging cluster was made from four folders of six. Two of them were later started at their originals' addresses, while those were stopped. Production read staging's values in 4 keys of 20.
One folder of three, from copies that had run with the same addresses, told the other two that they were old copies, and every range waited.

**Found by.** An independent attack on the fix for [a copy that had moved](unreformed-copy-after-recover.md).

**Cause.** A copy was checked only if it had moved or been reformed. At the address on record it looked like a backup.

**Fix.** The directory lists each node's last 32 *stays*: its times in one incarnation at one address. A folder keeps the latest that it has seen recorded, and shows it whenever it connects.
Every backup shows one that is on the list. A copy shows one that only the copies' directory recorded, whether they moved or not.

A listener whose cache lacks the stay does not hear the node, and treats that as it does [any other trace](staging-folder-rewrites-production.md) (`Directory.vetStay`):

- It reads the directory. If the stay is not there, and it has seen the node go further than that folder, that is proof, and is recorded. Otherwise [the directory itself may have been put back](later-backups-disowned.md).
- Without proof, it believes the node after two seconds, or six if it has seen it go further. It may be the one that was away. It [gives a silent directory two more](copy-outruns-proof.md), if it hears its voters.

A copy that finds the proof in a welcome, and is at its original's address, stands by.

**Test.** `TestACopyIsNotHeardAtItsOriginalsAddress` and the others in its file, and `TestAFolderFromAClusterOfCopiesIsNotHeardInItsOriginalsPlace`. On real processes both cases then read only production's values, and the originals
return to a healthy cluster. Backups restored singly, in turn and all together, and moves of one node or of all, worked among three nodes and among six.

**Cost.** The wire format is 9. Each reboot or move costs one more write to the directory, and a small file. A node that was away, or is on a backup, hears those that have rebooted and restarted meanwhile up to two seconds later.

**What is left.** [Listeners that can prove nothing, and copies that no directory recorded](copies-come-home.md).

**Tried and undone.** The greeting showed a folder's history, and the incarnation that it had of the listener. It was refused if each side had run with a folder that the other lacked.
But that is just as true of two nodes that are put back to backups in turn: see the scenario `old-disks-in-turn`. The list remembers the folders that those have replaced.

A listener that had seen the node go further also refused it without a majority, which [was undone too](restored-node-shunned.md).

**Tried and failed.** By reading: to record every start, and refuse where two lists differ, would need no read. But backups that are taken in turn would then differ too, once they were all restored.
