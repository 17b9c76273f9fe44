# A token that had taken every place kept out an admin who had no certificate

**How it showed.** A token's holder opened as many gRPC connections as a node has places. An admin's token was then turned away like any other.

**Found by.** Mending [the same for an admin's certificate](token-keeps-admin-out.md).

**Cause.** A token shows only in a call. By then a client has taken the connection for a good one, and would not try another node, so a full node closed all but certificates at their handshake.

**Fix.** The command line says in its handshake that it will show an admin's token, by offering the protocol `larch-admin` beside `h2`. Such a connection may have a spare place, and is closed if a call shows a lesser token.
It can still be displaced, so that a stolen admin's token cannot keep out a certificate. Ordinary clients are closed at their handshake, as before. Older builds go on choosing `h2`.

**Test.** `TestATokenThatHasTakenEveryPlaceCanBeRevoked`, whose part for a token failed before.

**Cost.** On a full node, a command line with a lesser token has its connection closed at its first call, and not at its handshake.

**What is left.** A flood of handshakes from the admin's own address can displace the admin, with a token or a certificate. Nothing but the address tells them apart until then.
