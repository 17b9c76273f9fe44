# An expired certificate was reported as a node that does not speak gRPC

**How it showed.** Every verb gave that wrong advice.

**Found by.** An independent review of operations.

**Cause.** In TLS 1.3 the refusal comes after the client's handshake, as a broken connection.

**Fix.** `--certs` checks its own certificate's end first.

**Test.** `TestAnExpiredCertificateIsNamedAsTheCause`.

**Cost.** None.
