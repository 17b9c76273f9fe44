# A backup reused a file that had rotted, and could not be restored

**Found** by a review of backups.

**Cause.** Files were reused by name and size.

**Fix.** Each is read first, and sent again if that fails. The cost is reading all that a base reuses, which was not timed. A copy that lacks its newest objects still passes for an older backup.

**Test.** TestABackupSendsARottenFileAgain.
