# Unfinished TLS messages took a node to three times its memory

**How it showed.** With no token, a stranger announced a certificate of 256 KiB on every connection that a node of 512 MiB allows, and held back the last byte. The node reached 1,722 MiB.

**Cause.** crypto/tls gathers such a message for anyone, in the handshake or after it, and nothing counted that.

**Fix.** `certs.Server` is the one way by which a node takes TLS: for Redis, streams, gRPC, HTTP and peers. It allows a client 16 KiB in its handshake. After that a record which
brings no data may have 512 bytes, and [there may be only a few](key-updates-stall-cluster.md). A handshake record of TLS 1.2, between whose parts data could come, ends the connection.

**Test.** `TestEveryPortBoundsAHandshake`, `TestAPeersHandshakeIsBounded`, `TestTLSGathersNoMessageAfterItsHandshake`.

**Cost.** A client whose hello and certificates exceed 16 KiB is refused.

**Found by.** An independent review.
