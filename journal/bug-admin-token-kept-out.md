# Open: a token that has taken every place keeps out an admin who has no certificate

**How it shows.** A token's holder opens as many gRPC connections as a node has places. An admin's token is then turned away like any other.

**Found by.** Its developer, while mending [the same for an admin's certificate](bug-token-keeps-admin-out.md).

**Why it is open.** A token shows only in a call. By then a client has taken the connection for a good one, and would not try another node, so ordinary clients would be the worse for it. Nothing else has been tried.
A flood of handshakes from the admin's own address can keep out a certificate too.

**Test.** `TestATokenThatHasTakenEveryPlaceCanBeRevoked` expects this part to fail.
