# A node with a full disk confirmed a revocation, and forgot it

**How it showed.** One node slept with all its clocks stopped, and another's disk had no byte free, while `token revoke` succeeded. The rest went down, and the second node's process restarted. It vouched for the token to the sleeper, which accepted `AUTH` 10 times of 10.

**Found by.** An independent attack on [the fix for an old disk](old-disk-vouches.md), whose page had named the case.

**Cause.** A node confirmed a revocation from memory, but after a restart it vouches by what it has saved.

**Fix.** It confirms only once all its records of tokens are saved. That goes for the version in `ListTokens`, and for the refusal of that call, which is the confirmation to a caller that has revoked its own token. In the review's case `revoke` now fails, and names both nodes.

**Test.** `TestARevocationIsConfirmedOnlyOnceItIsSaved`.

**Cost.** `token create` and `revoke` wait for a small file, which is written after 50 ms. A node whose disk hangs or has no byte free counts as one that has not confirmed, so with two such `revoke` fails until one is mended or removed.
