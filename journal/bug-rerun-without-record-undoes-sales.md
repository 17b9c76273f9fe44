# An import whose record a recovery has lost starts afresh (open)

**Found by** an independent review of imports. The record's range went on from a replica that had missed the whole import. The rerun undid all 16 sales that had outlived the recovery. The last release does the same.

**Cause.** The record lies in one range, and the rows in others. Without a record, a run draws a new id.

**Not fixed.** An id that is made from the file would find the surviving loads for 30 days. But to delete the record is the stated way to set every count afresh, and would then silently set none.
A recovery could instead leave a mark in that range, for imports to refuse until they are given `--again`. That would also refuse every new file. Neither was built.

**Test.** `TestKnownIssueARerunWithoutItsRecordUndoesSales` is expected to fail. It deletes the record, and runs no recovery.
