# `recover` revived a revoked token

**How it showed.** Two nodes confirmed a revocation while the third was down, and were then lost. After `larch recover`, the third accepted the token.

**Found by.** The design of recovery, which took it for a limit.

**Cause.** No survivor can tell that history from one in which nothing was revoked.

**Fix.** A plan that may lose the directory's latest changes revokes every token, and says so before it asks. `--keep-tokens` is the operator's word that this is needless.
A separate cluster that is made with `--new-cluster` keeps its tokens, as before.

**Rejected.** Sparing a survivor that was in touch until the others fell silent: a partition, a revocation and then their death look the same.

**Tests.** `TestARevocationOutlastsTheLossOfAMajority`, `TestRecoverKeepsTokensOnTheOperatorsWord`.

**Cost.** Without that flag, clients are locked out after such a recovery until they have new tokens.
