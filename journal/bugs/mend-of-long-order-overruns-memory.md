# The mend of long orders took five times `--memory`, and killed one leader after another

**Found by** an independent review of the operator's tools, on real processes.

**How it showed.** Four orders of 256 lines had had 150 part sales each, and a recovery lost the last of each. A node of 512 MiB reached up to 2,581. Under a limit it was killed, and each new leader of the directory began again.
377cd68f took as much, but only while the operator's command ran.

**Cause.** Every line that differed listed its cart's receipts at once, and each sale that it found kept a copy of the whole receipt alive. So the memory went by lines, times lines, times sales.

**Fix.** A listed sale is copied out of its receipt. A page counts the receipts that it reads, and not only what it returns. A mend works on 256 lines at a time.

**Tests.** `TestTheMendListsOneKeysSalesOfALongOrderInPagesOfBoundedWork` and `TestAMendWorksOnABoundedNumberOfLinesAndEndsThemAll`.
