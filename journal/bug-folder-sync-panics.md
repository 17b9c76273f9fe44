# Open: a node panics if its disk fails just as the store syncs its folder

**How it shows.** In one run of the power cuts, a node ended with `panic: sync …/state: input/output error`, and not with its own message. It had to stop either way.

**Found by.** The reproduction of power losses.

**Cause.** Pebble panics if the sync that follows a new marker file fails. That run kept no trace, so this is the likely place, and it is the one that the test shows.

**Tried.** Nothing yet. The store's file system could stop the node before Pebble sees the error.

**Test.** `TestADiskErrorInSyncingTheFolderIsNoPanic`, which is expected to fail.
