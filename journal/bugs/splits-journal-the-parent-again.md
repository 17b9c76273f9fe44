# Splitting under a megabyte of rows filled empty disks, for good

**How it showed.** With no fault, one `larch split` at 2,500 keys of a range of 0.9 MB took the 396 MiB that were free. Every range then refused writes and deletes, even after a restart.

**Found by.** An independent review of the core.

**Cause.** Each child wrote all of its parent's runs in memory to the journal again, up to 1 MiB a tree. Splits came faster than compactions, and flushes are outside the quota.

**Fix.** A child journals only its own part of those runs. It still shares the files. A split at 6,000 keys now takes 11 MiB.

**Test.** `TestSplitsDoNotJournalTheWholeParentForEachChild`, in which the journal grew from 0.6 MB to 143 before.

**Cost.** A split reads the child's part of those runs, on the apply worker. That was not timed.

**Not covered.** Nothing holds splits back while compactions are behind. Each now costs at most as much as one large write, and `larch split` bisects, so that most cost far less.
