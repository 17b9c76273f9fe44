# A backup reused a file that had rotted, and could not be restored

**Found** by a review of backups.

**Cause.** Files were reused by name and size.

**Fix.** Each is read first, and sent again if that fails. The cost is reading all that a base reuses, which was not timed.

**Open.** A copy that lacks its newest objects passes for an older backup. A whole copy of an archive whose cluster was lost at noon must restore. A copy of one that went
on until evening, but lacks every object since noon, should be refused. The two have the same bytes. An index that is rewritten would not help, since the copy may have
noon's. TestACopyThatLacksItsNewestObjectsIsRefused is expected to fail.

**Test.** TestABackupSendsARottenFileAgain.
