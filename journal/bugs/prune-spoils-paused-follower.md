# Pruning deleted a file of a paused follower

**Found** by an independent review of backups. Neither command complained, and nothing could be restored.

**Cause.** No manifest protects the files of a long stretch until it is sealed, and they were named by where their sweep began.

**Fix.** A file is named by where its sweep ends. It is then pruned only if no base needs its changes, and a restore skips such files.
A check before sealing would have raced a pruning that had already made its list.

**What failed.** We first knew such a stretch by a last file that was named by its end. The last release sometimes wrote that too, and an independent review restored
one of its backups without 23,109 of 42,000 writes. The mark is now a file without changes.

**Test.** TestNoFileOfTheLastReleaseIsSkipped and TestPruningSpoilsNoStretchThatIsYetToBeSealed.
