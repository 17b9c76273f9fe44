# A range's only voter waits for silent seeds, though only its process has restarted

**How it shows.** The survivor of `larch recover`, or a founder that others have yet to join, is restarted on an intact disk while a node in its `--join` is down. Its ranges wait.

**Found by.** Our own work, as the cost of [a fix](only-voter-trusts-its-mark.md).

**Why no fix is possible.** In the twin the node had moved to another machine, the range has grown, and the folder that it left behind is started again while the others are away. That has the same folder, a valid mark and the same silence. To serve there is to serve old counts.

**What to do.** Start those nodes, take them out of `--join`, or run `larch recover`, which loses nothing.

**Test.** The scenario `known-issue-only-voter-restart-waits` is expected to fail. The twin is `old-disk-of-only-voter`.

**Closed** by [keeping two histories apart](../two-histories.md). With its mark, an only voter no longer waits for its seeds. It
still needs to hear somebody if its own list has another node in service. Scenario: `old-disk-of-only-member`.
