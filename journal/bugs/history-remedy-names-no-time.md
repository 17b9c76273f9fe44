# The remedy for damaged history named no time

**Found** by a review of backups.

**Cause.** A base without its own history failed before any remedy was added.

**Fix.** The error names the latest time that an earlier base covers.

**Test.** TestABaseWithoutItsHistoryNamesATimeThatWorks.
