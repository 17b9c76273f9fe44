# A suspended import that woke after another run had finished undid sales

It sent the blocks that it had claimed, whose ids had been forgotten. The cause, the fix and the cost are those of [the late import](late-import-restocks.md). The test is `TestKilledImportKeepsSales`.

**Found by.** An independent review.
