# A command that came with a late handshake was refused as too old

**How it showed.** In an independent review, a client did its TLS handshake 4.5 s after it had connected, as happens in a crowd, and sent its first command with the handshake's
last message. An idle node answered `TRYAGAIN`, five times of five. It came with [the one deadline](gets-stall-pipeline.md) of a Redis command.

**Cause.** What the handshake had read ahead counted as having arrived when the connection was accepted.

**Fix.** It counts from when the node answered the hello, since no data can be sent before that.

**Test.** `TestACommandThatComesWithALateHandshakeIsNotLate`.

**Cost.** None.

**Found by.** An independent review.
