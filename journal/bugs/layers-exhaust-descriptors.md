# Pebble's layers could use up the descriptors, and a compaction then spun

**Found by.** An independent review of Larch against Pebble's source.

**How it showed.** With no room to compact, 1,200 flushes left 1,200 layers, and 2,400 descriptors were open. With a limit of 1,000 the store could be neither compacted nor read at a restart.
A compaction that could not open its inputs failed 4,423 times in 2 s.

**Cause.** Pebble's `MaxOpenFiles` bounds only the tables that nobody is using, and an iterator or a compaction uses every layer. Pebble retries a compaction at once, and only failures to write were slowed.

**Fix.** A table has a descriptor only during one read, and a failure to open it pauses like any other shortage. The 80 descriptors that were kept for Pebble go to the runs.

**Dropped.** A higher minimum of descriptors only postpones it. Bounding the layers means stalling writes on a nearly full disk, where deletes must still work.

**Cost.** An open and a close for each block of 32 KiB that Pebble reads, which it does only at a start and in a compaction. That was not measured.

**Tests.** `TestHundredsOfLayersAreReadAndCompactedWithAFewDescriptors`, and `TestACompactionThatCannotOpenItsInputsPausesBetweenTries`.
