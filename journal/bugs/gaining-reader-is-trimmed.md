# A reader of the feed was trimmed while it was catching up

**Found by** an independent review of the shop's promises. With a history of 30 s, a reader's backlog fell from 22 s to 14 s, and it then got `TRIMMED`.

**Cause.** One sweep covered the whole backlog in order of key, so it needed its oldest changes until its end.

**Fix.** A sweep of the feed covers at most half the time that its oldest changes have left.

**Test.** `TestAReaderThatIsGainingIsNotTrimmed`.

**Cost.** Each sweep passes over all later changes. A reader that is 44 minutes behind an hour's history needs about five sweeps, and not one.

**A later range with less room.** The span's first range chooses the sweep, and went by its own window. It now also goes by the shortest that any neighbour has stated in its heartbeats, unless the reader is beyond that already.
The test is `TestAReaderThatIsGainingIsNotTrimmedWhereALaterRangeKeepsLess`. A later range cannot shorten a sweep itself, since earlier keys have been given up to its end. Carrying the least window in the cursor would change that format, and would be stale for a reader that returns.

**Not covered.** A short disk on a node that is no neighbour of the first range's leader: `TestKnownIssueAGainingReaderIsTrimmedByARangeThatItsFirstHasNotHeardOf` is expected to fail. The sweeps of a backup are as they were.
