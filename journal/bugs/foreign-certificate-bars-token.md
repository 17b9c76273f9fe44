# A client with a good token was turned away if it showed another authority's certificate

**How it showed.** `redis-cli` with a valid token, and with `--cert` naming a certificate of another authority, failed its TLS handshake. With no certificate it was served. No answer was wrong.

**Found by.** An independent review of the clients.

**Cause.** Package tls verifies any certificate that is shown, and ends the handshake if that fails.

**Fix.** On the ports for clients, `certs.Conn` verifies the certificate itself, and takes another authority's for none. It shows a verified chain only once the handshake has proved that the client has the key.
Whatever does not ask it sees no chain, so a slip keeps a caller out, and lets nobody in. Connections between nodes are verified by package tls, as before.

**Test.** `TestAForeignCertificateLeavesItsHolderToBeJudgedByAToken`, which failed before, and `TestACertificateConfersNothingWithoutItsKeyOrOutOfItsTime`.
On real processes the review's client was served. With no token, another authority's node and admin got `NOAUTH` on the Redis and HTTP ports.

**Cost.** A node's or an admin's certificate that has expired still fails the handshake, on purpose. Its alert now says that it is bad, where it said that it had expired.
