# A node without a free byte exited, and could not start

**How it showed.** Another program took every byte of three disks, and whatever was freed. A node that was restarted exited, and stayed down when there was space again.

**Cause.** Only the log's writes waited for room. Any failure to open the folder ended the process, as did one to write Pebble's manifest or the label, or to name a segment.

**Fix.** A start that fails for want of space is tried again every second, and says so. The manifest and the label wait for room, and the log does without a spare that it cannot name.
No sync of a file that is in use is ever tried twice.

**Test.** `TestANodeWaitsToStartOnAFullDisk` and `TestTheManifestWaitsForRoom`.

**Cost.** None. A node that waits to start serves nothing. On a file system that reports a want of space only at a sync, a node [starts itself again](no-space-at-sync-exits.md).

**Tried and failed.** Nothing.

**Found by.** An independent review.
