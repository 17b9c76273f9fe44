# An import took half a count from a pipe whose writer had died

**How it showed.** `larch export | larch import -`, with the export killed, can end within a row. `quinces,12` was then imported for `quinces,123`.

**Found by.** An independent review of the operator's tools, by reading. A test then showed it.

**Cause.** CSV lets the last row go without a line end.

**Fix.** Input that is not a regular file must end with one, or nothing is imported. A stream that is cut between two rows still imports those before it, which are right.

**Test.** `TestImportAndExport`, which failed before.

**Cost.** `printf 'k,1' | larch import -` is refused, and says why.
