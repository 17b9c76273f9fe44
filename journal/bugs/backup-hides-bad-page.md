# A backup met a bad page, and nobody was told

**Found by** an independent review of disks. The backup used another replica, and the damaged one stayed until it was needed for a repair.

**Cause.** The node passed the failed checksum to the backup as a mere error.

**Fix.** It now treats that as it does for any other read: it stops, and the replica is rebuilt at its next start. So a backup can now be what stops a node with a bad disk.

**What failed.** We first stopped the node for any bad page of the file. But a file can have pages that no range needs, and the next start would then have set the whole store aside.
Such a page is now only logged. A range of one replica cannot be backed up until a compaction has replaced that file.

**Test.** `TestANodeReportsABadPageThatOnlyABackupReads`.
