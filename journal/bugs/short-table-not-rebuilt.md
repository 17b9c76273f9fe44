# A table of Pebble's that was cut short made a node exit at every start

**How it showed.** The node complained of a size that differed from the manifest's, and was never rebuilt, though the others were well.

**Found by.** An independent review of the core.

**Cause.** Pebble does not call that corruption.

**Fix.** Larch does, since a table is synced before the manifest lists it. A table that is missing still [proves nothing](flipped-manifest-not-rebuilt.md), and stops the node until its folder is emptied or the file is put back.

**Test.** `TestATableThatIsCutShortIsCorruption`, which failed before. It also holds the words of Pebble's error, which has no type.

**Cost.** None.
