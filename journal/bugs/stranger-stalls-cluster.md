# Lines of spaces from a stranger stopped every write

**How it showed.** With no token, 4 MB a second of lines of 4,000 spaces kept the workers that Raft shares so busy that no write was served.

**Cause.** redcon's reader of inline commands allocates the rest of the line afresh at every space: 8 MB for such a line.

**Fix.** The port cuts inline commands into words itself, in one pass, by the same rules. A turn reads at most 64 KiB, so its parsing is now bounded too.

**Test.** `TestNoLineCostsMuchMoreThanItsLength`; `TestInlineCommands` holds the rules.

**Cost.** None.

**Found by.** An independent review.
