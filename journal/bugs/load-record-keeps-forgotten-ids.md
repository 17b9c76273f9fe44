# On a full disk, one record of an import kept a whole file of forgotten ids

**How it showed.** By reading, and then in a test: 30,000 forgotten ids kept their space beside one record of a load, though there was room to rewrite what was live many times over.

**Found by.** Suspected when [an import's records were made to last](late-import-restocks.md).

**Cause.** A compaction claims what it expects to write. A run of ids counted as wholly live until the latest of sixteen sampled times was forgotten. The first pair is always sampled,
and in a range that was imported it is likely to be a load's record, which lasts for 30 days.

**Fix.** The upper quartile of the samples decides, and not the latest.

**Test.** `TestARecordThatLastsDoesNotKeepForgottenIDsOnAFullDisk`.

**Cost.** A compaction can claim too little, by up to a quarter of a run. It then takes what no other has claimed, or is given up and tried again, like any that misjudges its size.
With no room at all, a tree that has one live record still waits.

**Tried and failed.** Nothing.
