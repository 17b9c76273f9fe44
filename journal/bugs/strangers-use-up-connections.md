# Callers without a token could take every place

**How it showed.** Two hundred silent connections kept a till out of a small node, on both ports.

**Found by.** The manual, as a limit.

**Cause.** A connection had its place for up to 30 s before it showed a token.

**Fix.** On a full port, the host with the most such connections loses its oldest to a newcomer.

**Cost.** On a full port, a handshake of over two seconds can be cut. Before its handshake an honest caller looks like any other, so a flood from its own host or from very many, or one that outruns the handshakes, still wins. Callers with tokens still have no quotas.

**Test.** `TestCallersWithoutATokenCannotKeepOthersOut`, `TestAFloodGivesWayAtOnceAndOthersAfterTheirTime`.

**Open.** A flood from the caller's own host. Its connections and the caller's send the same bytes until the token, which comes after the handshake, so no choice among them favours the caller.
`TestACallerGetsInBesideAFloodFromItsOwnHost` is expected to fail.
