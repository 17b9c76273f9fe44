# A transaction was refused, and yet applied in part

**How it showed.** With no fault, redis-py's default pipeline (`MULTI`, 1,000 increments, `EXEC`) raised an error that said nothing had changed.
The caller sent it again as a plain pipeline, and 9,523 increments counted twice.

**Cause.** The port forgot the `MULTI` whenever the socket ran dry between two commands. It also never noted one that it had refused for another reason:
before the node had joined, or while it could judge no token.

**Fix.** A `MULTI` is noted before anything else is asked about it, and only `EXEC` or `DISCARD` ends it.

**Test.** `TestNothingOfARefusedTransactionRuns`.

**Cost.** A client that keeps the connection without `EXEC` or `DISCARD` has its later commands refused. The error says what to send, and [`MULTI` itself now succeeds](refused-multi-shifts-replies.md).

**Tried and failed.** No rule can spare that client. One that sends `MULTI`, is held up for a second and then sends the rest unread, puts the same bytes
on the wire at the same times, so any timeout would apply a part of its transaction. To close the connection would make Lettuce and ioredis send the rest again on a new one.

**Found by.** An independent review.
