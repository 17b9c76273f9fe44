# A stranger stalled the cluster by asking TLS for new keys

**How it showed.** With no token, 300 connections to each Redis port sent 128 KiB each of requests for new keys, and writes stopped for seconds.

**Cause.** A request of 27 bytes costs two derivations of keys and a write. A turn was bounded only in bytes, and any number of turns could be ahead of Raft on the step workers.

**Fix.** `certs.Server`, which every port now uses, hands TLS one record at a time, and so knows which bring no data. A connection may send 16 of those a minute.
In the reactor, a turn reads at most 256 records; connections that have used up a turn enter the pool 32 at a time; and those without a valid token have their turns off the pool, one at a time.

The same mistake was in three more places, where each stranger has a goroutine and Go shares the processors out by goroutine. So handshakes are computed a few at a time,
and strangers share 40,000 reads a second on gRPC and 2,000 requests a second on HTTP. Those three were found by reading, and no stall was staged.

**Test.** `TestAClientMayChangeItsKeysOnlyNowAndThen`, `TestATurnReadsFewRecordsOfTLS`, `TestFewLongTurnsAreAheadOfRaft`, `TestHandshakesAreComputedAFewAtATime`,
`TestStrangersShareAFewReads`, `TestStrangersOnTheHTTPPortTakeTurns`.

**Cost.** A buffer of 4 KiB for each TLS connection, and up to two reads of the socket for a full record. A crowd of new connections gets a quarter of the processors for its handshakes. Speed was not measured.

**Found by.** An independent review.
