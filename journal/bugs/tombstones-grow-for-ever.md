# Each merge left a tombstone in memory

**How it showed.** It was only estimated: 350 MB a year on each of three nodes, at 1,000 merges an hour.

**Found by.** [The design of merges](../merges.md).

**Cause.** A tombstone keeps an old disk from reviving its range, and no moment is known at which it can be dropped.

**Fix.** Consecutive ranges with the same tombstone share one record. Where every node has every range, the memory so grows only with the live ranges, and the ids that were never used.

**Still open.** In a larger cluster a node has had only some of the ranges, and each may take 24 bytes. On disk, each takes a key. To look them up there would
have every split wait for the disk, so we did not.

**Tests.** `TestTheTombstonesOfMergesTakeNoMoreMemoryAsTheyMount`. `TestScatteredTombstonesTakeNoMoreMemoryAsTheyMount` is expected to fail.
