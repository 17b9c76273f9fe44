# A node panicked if its disk failed just as the store synced its folder

**How it showed.** In one run of the power cuts, a node ended with `panic: sync …/state: input/output error`, and not with its own message. It had to stop either way.

**Found by.** The reproduction of power losses.

**Cause.** Pebble panics if the sync that follows a new marker file fails. That run kept no trace, but no other failed operation on a file makes it panic with our options.

**Fix.** The store's file system stops the node when a sync of the folder fails, before Pebble sees the error.

**Test.** `TestADiskErrorInSyncingTheFolderIsNoPanic`, which panicked before. To look for others, each of some 290 operations in opening, flushing, compacting and closing a store
was made to fail in turn, once and then for good. None panicked.

**Cost.** A folder's sync that fails for want of space now stops the node also after a table has been written, where it was tried again. The manifest's sync, which comes next, always did.

**Tried and failed.** Nothing.
