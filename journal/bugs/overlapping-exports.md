# Two exports to one file left it damaged, and the first succeeded

**How it showed.** A second `larch export FILE` began before the first had ended, and was interrupted. The first said "Exported 1,000,000 rows", and had replaced the last good file by one with 390,000 rows and 8 MB of zeros.

**Found by.** An independent review of the operator's tools.

**Cause.** Both wrote to `FILE.partial`, and the second truncated it.

**Fix.** Each run has a temporary name of its own. The folder is also synced, so that the new name outlasts a power cut.

**Test.** `TestAnExportThatFailsSpoilsNoOtherToTheSameFile`, which fails with the shared name.

**Cost.** A run that is killed outright leaves a `.partial` file, which the next no longer replaces.
