# A node that was added to a staging copy stopped production

**How it showed.** It was started with production's `--join`, and brought staging's addresses with it.

**Cause**, **Fix** and **Cost** are those of [the copy that rewrote production](staging-folder-rewrites-production.md). It has both a node id that production never gave out, and another address for the seed.

**Test.** `TestANodeThatJoinedAClusterOfCopiesIsTurnedAway`.

**Found by.** An independent review.
