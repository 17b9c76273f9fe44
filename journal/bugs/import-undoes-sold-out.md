# A killed import, run again after half the id window, brought back stock that had sold out

A row with nothing on hand was taken for one that had not arrived. The cause, the fix and the cost are those of [the late import](late-import-restocks.md). The test is `TestKilledImportKeepsSales`.

**Found by.** An independent review.
