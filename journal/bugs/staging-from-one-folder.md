# A staging cluster made from one folder with `larch recover` replaced production's counts

**How it showed.** It was given production's `--join` while its original was down. Its reformed ranges were the later, and production's replicas were removed.

**Cause**, **Fix** and **Cost** are those of [the copy that rewrote production](staging-folder-rewrites-production.md). Its traces are its address, which its own directory has committed, and the reform itself.

**Test.** The scenario `forked-copy-reformed`, and the mutants `seed-admits-another-history` and `fork-is-forgotten`.

**Found by.** An independent review.
