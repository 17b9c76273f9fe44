# The history is cut under a reader that keeps up (open)

**Found** by the tests of memory and of small disks, when the history was first turned on. Feeds, `larch backup --follow` and `larch undo` lose their place, and are told.

**Cause.** [The history gives way](history-gives-way.md) so that it never refuses a write or overruns a node's memory.

**Not fixed.** On a full disk, keeping it means refusing sales. In a flood of large values it could be kept by sharing each value between its row and its change,
which has not been tried. A follower whose history kept breaking warned only once, and now warns again after each `--timeout`. That warning has no test.

**Test.** TestAFloodOfLargeValuesStopsNoReaderThatKeepsUp is expected to fail.
