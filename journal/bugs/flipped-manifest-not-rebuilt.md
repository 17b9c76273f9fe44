# One flipped bit in Pebble's manifest made a node exit at every start

**How it showed.** The node complained of a missing table, and was never rebuilt.

**Cause.** Pebble takes a record that fails its checksum for a torn end. The records before it name tables that have been deleted since, and a missing file is no proof of corruption.

**Fix.** If a table is missing *and* the manifest has a bad record, the state is corrupt, and is rebuilt once the others serve its ranges. A torn end cannot do that by itself,
since a table is deleted only after the record that gives it up has been synced. This also covers the last record, which has no whole one after it.

**Test.** `TestAnyFlippedBitOfTheManifestIsSurvivedOrCalledCorruption` flips a bit in every byte, and requires that a missing table alone is still not corruption.

**Cost.** None.

**Tried and failed.** Nothing.

**Found by.** An independent review.
