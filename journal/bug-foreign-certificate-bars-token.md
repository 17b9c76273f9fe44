# Open: a client with a good token is turned away if it shows another authority's certificate

**How it shows.** `redis-cli` with a valid token, and with `--cert` naming a certificate of another authority, fails its TLS handshake. With no certificate it is served. No answer is wrong.

**Found by.** An independent tester of the clients.

**Cause.** Package tls verifies any certificate that is shown, and ends the handshake if that fails.

**Why it is open.** No fix has been tried. Each port would have to take any certificate, verify it by itself, and carry the verdict to every place that now trusts the verified chain. A slip there would let a stranger in as a node.

**Test.** `TestAForeignCertificateLeavesItsHolderToBeJudgedByAToken`, which is expected to fail.
