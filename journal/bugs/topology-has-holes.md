# After a split, `Topology` left out a range

**Found by.** An independent review of the gRPC port.

**How it showed.** During 20 splits of a healthy cluster, one whole answer in ten had keys in no range, for up to 0.6 s.

**Cause.** The node that publishes a descriptor caches it at once, without a version. That displaced the old record, and `Topology` listed only records with versions.

**Fix.** The last page also has the ranges that have no version yet, as it has such nodes. Three runs then had no hole in 18,472 answers.

**Test.** `TestAClientIsShownRangesWhoseRecordsHaveNoVersionYet`.

**Cost.** A client can be sent a range twice.

**The rest.** A split's halves are two records, so the directory can have one before the other. And a page has only 128 KiB of ranges without a version, which a burst of thousands of splits can exceed.
In either case the last page is now refused with `TRYAGAIN`. The Go client is exempt: it finds a missing range by redirects, and must be able to dial while the directory is down.
Publishing both halves in one record would have needed a new format, and keeping the parent's record would have shown overlapping ranges.
The tests are `TestASplitThatIsHalfPublishedLeavesNoGap` and `TestALastPageThatLacksRangesWithoutAVersionHasGaps`.

**Pages from different nodes.** A node that was behind a series gave an empty last page. It now answers `TRYAGAIN`, unless the caller is the Go client or is of a later generation.
The test is `TestANodeThatIsBehindDoesNotEndASeriesOfTopologysPages`.
