# A revoked token went on reading and writing through the Redis port

**How it showed.** A thief sent 150 scans and a `STOCK.SET` in one packet, and read slowly. They still ran 40 s after `token revoke` had succeeded.

**Cause.** The token was judged when the socket was read, and a command can wait for long after that.

**Fix.** It is judged at each turn, and again whenever a call is handed to the router. Each command keeps the login under which it was sent, so a later `AUTH`
does not vouch for it. A write of unknown outcome is no longer sent again once its token is revoked; nothing can settle it then, so its connection is closed.
A call that the router already has may go on until its deadline: 5 s at most.

**Test.** `TestATokenIsJudgedWhenItsCommandRuns`, `TestAWriteInDoubtIsNotSentAgainOnceItsTokenIsRevoked`.

**Cost.** Two more look-ups of the token in each turn.

**Found by.** An independent review.
