# `recover` revived a revoked token

**How it showed.** Two nodes confirmed a revocation while the third was down, and were then lost. After `larch recover`, the third accepted the token.

**Found by.** The design of recovery, which took it for a limit.

**Cause.** No survivor can tell that history from one in which nothing was revoked.

**Fix.** A plan that may lose the directory's latest changes revokes every token, and says so before it asks. `--keep-tokens` is the operator's word that this is needless.
A separate cluster that is made with `--new-cluster` keeps its tokens, as before.

**Rejected.** Sparing a survivor that was in touch until the others fell silent: a partition, a revocation and then their death look the same.

**Tests.** `TestARevocationOutlastsTheLossOfAMajority`, `TestRecoverKeepsTokensOnTheOperatorsWord`.

**It came back.** The command revoked tokens only if it was given `--certs`, so nodes that ran without TLS for the recovery kept theirs. An independent review of the manual found that.
It now revokes them in any cluster. We tried to say so only if there were any, but a plan that is shown before the nodes freeze has no tokens to count. The test is `TestRecoverRevokesTokensThoughTheNodesRunWithoutTLS`.

**Cost.** Without that flag, clients are locked out after such a recovery until they have new tokens.
