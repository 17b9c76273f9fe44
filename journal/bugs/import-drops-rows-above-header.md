# An import took the rows above a header for titles, and said nothing

**Found by** an independent review of imports.

**How it showed.** Two stores' files were joined, the first of 25 rows in an older layout. The import said "Imported 25 of 25 rows", and left the first store's counts as they were.

**Cause.** Every line above the header was a title, unless it had a number in that header's column for counts, under that header's separator. Titles were never mentioned.

**Fix.** An import accounts for every line. A line is a title only if it could not be a row of any table: under no separator does it have a number beside another cell.
Each title is named in the output. The header of a second table further down is refused as such.

**Tests.** `TestNoRowIsTakenForATitle`, `TestEveryTitleIsNamed`, `TestTheHeaderOfASecondTableIsNoRow` and `TestNoWayOfSavingATableGivesOtherRows`.

**Cost.** A title such as `Store,417` must now be deleted. Dates, and lines that begin with a label such as `Store:`, are still titles.
