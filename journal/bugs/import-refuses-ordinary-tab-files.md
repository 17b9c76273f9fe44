# An import refused sound files with tabs, and let stray quotes swallow rows in others

**Found by** an independent review of imports.

**How it showed.** A feed with tabs and the title `"Classic" kettle` was refused for having too few cells. So was a well quoted cell with a line break and a tab.
With commas, two ditto marks or two inch marks swallowed the rows between them, and one key got another's count. With tabs, a quote in the header did the same.

**Cause.** With tabs we used the lazy quotes of `encoding/csv`, under which a cell that begins with a quote runs on. A guard against that refused every cell with both a tab and a line break.
It was for tabs alone, and skipped the header.

**Fix.** Two rules, in `cells.go`, for every separator and for the header too:

- A cell is quoted only if its quotes enclose all of it, but for spaces. Any other quote is text between tabs, and an error elsewhere.
- A row of several lines is refused if, with those quotes taken for text, it would be more rows that have counts in the right place.

`encoding/csv` cannot be given the first rule. One small reader now replaces both that package and the short cut that we had around it, and a fuzzer compares it with the package.
Counting quotes no longer shows where a file with tabs can be cut into pieces, so a cut that falls in a quoted cell is moved back. Other cuts stay, since the records of unfinished imports depend on them.

**Tests.** `cells_test.go`.

**Cost.** A file with both tabs and quotes is scanned up to three times. A description whose own lines look like rows of the file is refused.
