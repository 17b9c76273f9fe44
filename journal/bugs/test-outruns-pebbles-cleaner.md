# A test of disk space counted files that Pebble was about to delete

**How it showed.** `TestAStoreWithLimitedCompactionsGivesSpaceBack` failed on busy cores: 224 runs of 480, with eight at once on two.

**Cause.** Pebble deletes in the background, and the store counts its files in `Reclaim`. A node calls that twice a second; the test's ten rounds took milliseconds.

**Fix.** Each round waits for the deletions, and counts again. The rounds and the limit are as they were. None of 480 runs then failed.

**Cost.** None.

**Found by.** The project's own tests.
