# A part of an export was imported as the whole

**How it showed.** In `larch export | larch import -`, the export failed after 10 rows of 200. The import said "10 of 10 rows", and the pipeline succeeded. A second run had other contents, so it set those ten again and undid their sales.

**Found by.** An independent review of the operator's tools.

**Cause.** An import knows a cut pipe by a last line without an end, but a failing export wrote out its last whole line.

**Fix.** Every write of an export but the last ends just after a comma, and is small enough for a pipe to take whole. What a failed or killed export leaves is then refused, from a pipe or a file. So is an empty pipe.
An independent attack then had a full disk cut a write short, so that 1235931 was imported as 12. Such a write is now taken back.

**Test.** `TestNoPartOfAnExportPassesForTheWhole`, `TestAnExportThatRunsOutOfRoomCannotBeImported` and `TestImportAndExport`, which failed before. In the review's case no row now arrives until the second run.

**Cost.** An export to standard output makes a system call for every 2 KB, where it was 256 KB. **Tried and failed.** Nothing.
