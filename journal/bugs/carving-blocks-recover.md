# A carving that needed an id kept `larch recover` from every other range, if the directory was lost

**How it showed.** Two of six nodes came back. Neither had the directory, and one had keys whose ranges nobody had heard of. The plan had no remedy for the directory, and yet offered to carve those keys.
That failed, blaming the node's disk, and no other range was recovered, however often it was run.

**Found by.** An independent review of the operator's tools.

**Cause.** Only the directory gave ids, and the plan did not ask whether there would be one. Reforms wait for carvings, since they have the carved replicas erased.

**Fix.** If the directory has no leader and no remedy, a remedy that needs an id is planned as none: "the directory comes first". So is the reform of the same range. All others go ahead.

**Test.** `TestWhatNeedsAnIDWaitsForTheDirectoryAndHoldsUpNothingElse`.

**Cost.** That range's own keys wait too, until the lost nodes are started on empty folders and `recover` is run again.

**Tried and failed.** By reading: to go on after the carving has failed would erase the only replica of its keys.
