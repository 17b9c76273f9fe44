# An import whose record a recovery had lost started afresh

**Found by** an independent review of imports. The record's range went on from a replica that had missed the whole import. The rerun undid all 16 sales that had outlived the recovery. The last release does the same.

**Cause.** The record lies in one range, and the rows in others. A run took a missing record for a first run. It also trusted a record that had been set back, and so claimed too few blocks.

**Two histories.** A key has 3, the records' range may have lost writes, and a file without a record says 10.

1. The file was imported, 7 were sold, and the record was lost. The run must leave 3.
2. The file is a new stock-take. The run must set 10.

Once the load's id and the history are gone, which the recovery itself can cause, the nodes hold the same in both. So the run refuses.

**Fix.** From format 10, a range that a recovery founds without all of its writes notes that in `Meta.LostIn`, and tells it with each read of an import's record.
The importer then sends no unclaimed block, unless none of those keys has a count, the record is from after that recovery, or the operator vouches for the file or for all files.

**Cost.** After such a recovery, new files and scheduled feeds are refused too, until the operator acts. `larch recover` says so. A recovery under format 9 leaves no note.

**What we rejected.**

- An id that is made from the file finds the surviving loads, but only for 30 days, and not if a block's first key is lost.
- Lasting ids on a sample of the rows miss a recovery that keeps only other rows.
- A key as the recovery's note would show in the scans of clusters that never import.

**Second fix.** The first left two ways to undo sales: a recovery under format 9, and an earlier release's `larch import`, which lacks the guard.
Now a range that keeps no note is taken to have lost writes, `larch recover` leaves a note for it in a key, and nodes refuse earlier releases' imports.
An import whose record survives is no longer continued either. See [the decision](../import-is-told-or-refuses.md#after-a-recovery).

**Tests.** `TestARerunWhoseRecordARecoveryHasLostUndoesNoSale`, `TestARerunUndoesNoSaleAfterARecoveryOfFormat9` and `TestAnEarlierReleasesImportCannotWriteItsRecord`.
`TestKnownIssueANewFileIsRefusedAfterARecovery` is expected to fail.
