# A token that had taken every place could not be revoked

**How it showed.** A token's holder opened as many gRPC connections as a node has places. `larch token revoke` was then turned away like any other client, for as long as the holder stayed.

**Found by.** An independent review suspected it, by reading. It was then staged on a real process.

**Cause.** A connection is given its place at its first byte, before anything says who it is, and operators had no places but the clients'.

**Fix.** With TLS, a full port has 64 spare places. A connection keeps one only if its handshake shows an admin's or a node's certificate. Any other is closed before HTTP/2 begins, so its client still tries another node.
Until then a newcomer displaces the oldest from the host that has the most. Their handshakes have a queue of their own.

**Test.** `TestATokenThatHasTakenEveryPlaceCanBeRevoked`, `TestAFloodDisplacesOnlyItsOwnFromTheSparePlaces`.

**Cost.** A full node computes a handshake for a gRPC client that it then turns away, on up to a quarter of its processors. Other nodes have a thirty-second less of a small limit on descriptors.

**Not covered.** [An admin who has only a token](admin-token-kept-out.md), which was mended later.
