# A node's return made the others refuse tokens for a moment

**How it showed.** One node of three was cut off for over a quarter of the id window, and returned. Its cluster time leapt, and the others' with it. For up to 0.3 s they answered valid tokens with `TRYAGAIN`, and closed new Redis connections at `AUTH`. No answer was wrong.

**Found by.** An independent review of the ports.

**Cause.** Cluster time had been made to [end a node's trust in its tokens](unseen-suspension-applies-revoked-writes.md), and a node that hears a later time cannot tell a leap from a suspension of its own.

**Fix.** Tokens no longer go by cluster time. [A second node vouches for each use](unseen-suspension-trusts-token.md), and refuses only a token that it knows to be revoked. The review's script, with three returns, now sees no refusal.

**Test.** `TestTokensAreAcceptedThroughALeapOfClusterTime`.

**Cost.** None of its own.
