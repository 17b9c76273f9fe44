# Two mutants no longer compiled, and every test passed

**How it showed.** `fast-leader-drops-snapshot` named a field that had been renamed, and `feed-ignores-trimming` left a variable unused. Both had just been brought up to date, and both still had a catcher on record.

**Cause.** The suite checked only that the text which a mutant replaces is still there. Only `make mutants` built the result.

**Fix.** Both are mended, and caught. `TestEveryBugOfOnePackageStillCompiles` checks the types of each mutant. The few that edit several packages are still built only by the hunt.

**Found by.** An independent review.
