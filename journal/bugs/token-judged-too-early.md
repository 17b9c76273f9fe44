# Streams and gRPC judged a token before a command waited, and kept its connection

**How it showed.** An independent review showed it on [the Redis port](revoked-token-reads-on.md), and that a revoked token's streams stayed open. The rest was found by reading.

**Cause.** A read was judged before it waited for memory, and an admin's call at its headers, though its body could come much later. Only the Redis port closed a connection for want of a token, and only before its first.

**Fix.** A call is judged again when it is handed on. A connection without a valid token is `slowclient.Unwelcome`, at every API, and is closed after 30 s whatever it sends.

**Test.** `TestACallThatWaitedForMemoryIsJudgedAgain`, `TestAReadThatWaitedForMemoryIsJudgedAgain`, `TestACallWhoseBodyComesAfterARevocationIsRefused`,
`TestAStreamWhoseTokenIsRevokedIsClosed`, `TestAConnectionWithoutAValidTokenIsClosed`, `TestStrangersAreClosedInTime`.

**Cost.** One more check of the token for each turn and each gRPC call. While others wait for memory, a new Redis client has 5 s to log in.

**Found by.** An independent review.
