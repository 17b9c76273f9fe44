# A disk that was nine tenths free refused a snapshot of 33 MiB

**How it showed.** One product with a key of 1 KB took 1.1 million deliveries within an id window. A node's disk of 1,000 MiB was then replaced. The range stayed at two voters, and stopped when one more node did.

**Found by.** An independent review.

**Cause.** A snapshot claimed the size by which its range is split, which counts the whole key for each id. That was 1.1 GB. On disk, names that share a key share its bytes.

**Fix.** The offer scales each tree's size by how tightly its runs are packed. The state that the snapshot would replace is measured in the same way.

**Test.** `TestASnapshotNeedsOnlyTheRoomThatItTakesOnDisk`. The review's case now passes on real processes.

**Cost.** Just after a split, the estimate goes by the parent's runs, and can be too low. Such a snapshot goes on with room that nothing else has claimed, as before.
