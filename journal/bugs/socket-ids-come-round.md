# After 2^32 connections, an old one could hang

**Found by.** An independent review of the design, by reading. It was not staged on real processes, which takes five days at 10,000 connections a second.

**Cause.** The poller numbers its sockets with 32 bits, and gave a new socket the number of one that was still open. That one was never woken again.

**Fix.** Numbers that are in use are passed over.

**Test.** `TestAnOldSocketIsStillWokenOnceIDsHaveComeRound`.

**Cost.** One look-up for each connection.
