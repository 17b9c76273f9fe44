# `ReserveCart` succeeded though a line had lapsed while another was awaited

**How it showed.** A cart had no name of its caller's, and a ttl of 4 s. One line's range was without a majority for 7 s. The call succeeded with the other line already expired. `CommitCart` then refused, so nothing was oversold.

**Found by.** An independent review of the clients.

**Cause.** The lines were checked only if [the call might be a repeat](repeated-cart-half-held.md).

**Fix.** They are also checked if reserving them has taken as long as the ttl. A line that is live then was live when the last was granted, so all were held at once.

**Test.** `TestACartIsNotReservedIfALineLapsedWhileAnotherWasAwaited`, which failed before. The review's case now gets `ErrExpired`, with nothing held.

**Cost.** One more write for each line of such a cart. **Tried and failed.** Nothing.
