# A named `ReserveCart` that was cancelled waited out its whole deadline

**How it showed.** It had a deadline of an hour, and was cancelled after a second of an outage. It returned only when the outage ended.

**Found by.** An independent attack on [the fixes for repeated carts](bug-repeated-cart-releases-part.md), which caused it.

**Cause.** It kept its context's deadline, and dropped the cancellation.

**Fix.** It stops reserving as soon as its context ends, and undoes the cart, as a call without a name does. That is safe now that [a sale claims its lines](bug-failed-reserve-meets-sale.md).
If the context had ended before the call, nothing is sent.

**Test.** `TestACancelledCartDoesNotWaitOutALongDeadline` and `TestANamedCartThatIsCancelledFailsAndIsReleased`, which failed before.

**Cost.** The undoing still outlasts the context: by twice the client's timeout while a range is away. A cancelled call spends its name, so a repeat that overlaps it may have its sale refused, whole.

**Tried and failed.** At first it went on for one more timeout. It could then succeed, and hold stock for a caller that had gone.
