# Strangers took the memory with which clients work ahead

**How it showed.** With no token, 600 connections to each Redis port sent nonsense and read no reply. The Go client fell from 90,000 writes a second to 13,000.

**Found by.** An independent review of the clients.

**Cause.** A stranger's unread refusals were claimed from the pool that all connections share, like anybody's replies.

**Fix.** Without a valid token, a connection has only its own allowance of 8 KiB. Beyond that it is read no further until its replies have been taken.

**Test.** `TestAStrangerHasOnlyItsAllowance`.

**Cost.** A long pipeline without a token is refused eight commands at a time.
