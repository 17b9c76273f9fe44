# A backup followed into a folder that had gone

**Found** by an independent review of backups. Nothing could be restored, while the backup's age read 2 s.

**Cause.** Each write made any missing folder.

**Fix.** Only a claim makes the folder, and each write first reads the label, which costs one small read.

**Test.** TestAFolderThatHasGoneIsNotMadeAgain, in `cmd/larch/internal/objects`.
