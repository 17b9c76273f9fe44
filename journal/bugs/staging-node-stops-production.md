# One staging node with production's `--join` stopped production for good

**How it showed.** Production's two running nodes heard from it that they had moved, took themselves for old copies, and exited.

**Cause**, **Fix** and **Cost** are those of [the copy that rewrote production](staging-folder-rewrites-production.md). A seed never takes a caller's word for where it is itself.

**Test.** The scenario `forked-copy`, and the mutant `seed-believes-news-of-live-nodes`.

**Found by.** An independent review.
