# A disk that was full only at a sync ended the node

**How it showed.** Some file systems take a write, and report the want of space at its sync. The node exited, and without a supervisor it stayed down when there was room again.

**Found by.** Reading, during [an earlier fix](last-byte-stops-node.md).

**Cause.** Every failed sync ended the process, since a second try can falsely succeed.

**Fix.** No sync is tried twice now either. If the cause is a want of space, the process executes its own command again, under the same id. That run recovers as from a crash, writes the log's last batch anew, and waits for room as any start does.
Pebble's fatal errors keep that cause, which they had turned into text.

**Test.** `TestANodeOutlivesADiskThatIsFullOnlyAtASync` fails the syncs of the log, of the manifest, and of everything. No real file system of that kind was tried.

**Cost.** The node's connections break, and it serves nothing while it waits. If its program has been replaced on disk, the new one runs.
