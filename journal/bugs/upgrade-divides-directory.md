# After an upgrade, the directory's replicas differed

**How it showed.** Three nodes of 950f4fe were killed under load, one of them some seconds before the others, and started again with this build.
`larch verify` failed: one replica of the directory had another checksum. It was outvoted, set aside and rebuilt. Had all three differed,
none would have been outvoted, and `verify` would have failed for good. The records themselves were the same everywhere, and no count was wrong.

**Found by.** An independent review, on its first upgrade of a real cluster. The work on the row sum had mended it minutes before, without a test. No release had it.

**Cause.** Each write adds to its range's row sum, which 950f4fe lacks. So its entries must be replayed without that, since each replica has
saved a different part of the log. Those of stock were. Those of the directory share `Machine.publish` with today's entries, and added to the sum.

**Why no test saw it.** The recorded log of `TestEachOldEntryDoesExactlyWhatTheOlderBuildDid` has no entry of the directory's.

**Fix.** The directory keeps no row sum. It was never audited there, since its followers install no saves.

**Test.** `format8.TestAnOldEntryOfTheDirectoryChangesNothingThatTheOlderBuildLacked`.
