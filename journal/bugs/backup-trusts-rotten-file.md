# A backup reused a file that had rotted, and could not be restored

**Found** by a review of backups.

**Cause.** Files were reused by name and size.

**Fix.** Each is read first, and sent again if that fails. The cost is reading all that a base reuses, which was not timed.

**A copy that lacked its newest objects passed for an older backup**, since each object names only earlier ones. Now `archive-end` is rewritten after each stretch,
and a restore of the latest time must reach what it says. Its name sorts first, so a copy that goes in order has it however early it is cut short.
That costs one more small write every two seconds. We had first dismissed this, because it does not help in the case below.

**Open.** A whole copy of an archive whose cluster was lost at noon must restore. A copy of one that went on until evening, but has noon's `archive-end` and nothing since,
should be refused. The two have the same bytes. So too without any `archive-end`, which the last release never wrote. TestACopyThatLacksItsNewestObjectsIsRefused is expected to fail.

**Tests.** TestABackupSendsARottenFileAgain, TestABackupThatHasLostItsNewestObjectsIsRefused and TestAFollowingBackupThatHasLostItsLastStretchesIsRefused.
