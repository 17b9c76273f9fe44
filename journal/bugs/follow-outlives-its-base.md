# A backup followed on after its storage had gone back in time

**Found** by an independent review of the fix for [a folder that had gone](follow-outlives-its-archive.md). Nothing after the gap could be restored, while the age read 5 s.

**Cause.** Only the label was checked.

**Fix.** After writing a stretch, the backup reads the one before. If that is lost, and not just pruned, it warns and begins again with a new base.
So each stretch is read back once, which was not timed. An older object that is lost alone is still found only by `larch restore --dry-run`.

**Test.** TestAFollowingBackupNoticesThatItsLastStretchesHaveGone.
