# After a split, `Topology` left out a range

**Found by.** An independent review of the gRPC port.

**How it showed.** During 20 splits of a healthy cluster, one whole answer in ten had keys in no range, for up to 0.6 s.

**Cause.** The node that publishes a descriptor caches it at once, without a version. That displaced the old record, and `Topology` listed only records with versions.

**Fix.** The last page also has the ranges that have no version yet, as it has such nodes. Three runs then had no hole in 18,472 answers.

**Test.** `TestAClientIsShownRangesWhoseRecordsHaveNoVersionYet`.

**Cost.** A client can be sent a range twice.

**Not covered.** A split's halves are two records, so the directory can have one before the other. And a page has only 128 KiB of such ranges, which a burst of thousands of splits can exceed. A later answer fills either hole.
`TestASplitThatIsHalfPublishedLeavesNoGap` is expected to fail.
