# A disk error in a flush, a compaction or a snapshot did not stop the node

**How it showed.** By reading. The documents say that a node whose disk reports an error exits. Pebble tried a flush again for ever, and the others were put off in silence.

**Cause.** Every failure but corruption was taken for a full disk.

**Fix.** One function, `statedb.Failed`, decides for all of them. Any error of the system stops the node, unless it is a shortage of space, descriptors or memory.

**Test.** `TestADiskErrorInAFlushStopsTheNodeAndAShortageDoesNot`, with a mutant.

**Cost.** A node exits at one passing error, as it always has for its log.

**Tried and failed.** Nothing.

**Found by.** An independent review.
