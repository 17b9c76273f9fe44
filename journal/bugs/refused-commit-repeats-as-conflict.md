# The repeat of a refused commit was a `CONFLICT` once another had sold the cart

**How it showed.** A commit got `MISMATCH`, and another sold the cart. An exact repeat of the first got `CONFLICT`, which is neither its first answer nor the cart's ending.

**Found by.** An independent review of carts, on real processes.

**Cause.** A sold cart knew only the commit that had sold it, and took any other for a repeat with other arguments.

**Fix.** From format 12, each refused commit leaves a receipt, as one that overtook its reserve always did. We did not answer `MISMATCH` to every other version, since `CONFLICT` is the documented answer to a new commit.

**Tests.** `TestARefusedCommitKeepsItsAnswerOnceAnotherHasSoldTheCart`.
