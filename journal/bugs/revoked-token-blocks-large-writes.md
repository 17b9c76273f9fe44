# A revoked token kept its connections, and the memory for large requests

**How it showed.** 35 s after the revocation a thief's six streams and one Redis connection were still open, and an application's write of 100 KB got no turn.

**Cause.** The limits on a client without a valid token were applied only to one that had never had any.

**Fix.** The reactor asks every connection whether it is still welcome, and closes one that has not been for 30 s, or for 5 s while others wait for memory.
The Redis port also takes back the claim of such a connection's unfinished command, and skips its large ones.

**Test.** `TestARevokedTokenClaimsNoMemory`, and for the closing, `TestAConnectionWhoseTokenIsRevokedIsClosed` and `TestAStreamWhoseTokenIsRevokedIsClosed`.

**Cost.** None.

**Found by.** An independent review.
