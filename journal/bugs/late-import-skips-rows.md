# A killed import, run again after half the id window, left rows unset and succeeded

Every key with stock in a block in doubt was left alone, and only 20 of them were named. The cause, the fix and the cost are those of [the late import](late-import-restocks.md). The test is `TestKilledImportKeepsSales`.

**Found by.** An independent review.
