# A named `ReserveCart` that was cancelled waited out its whole deadline

**How it showed.** It had a deadline of an hour, and was cancelled after a second of an outage. It returned only when the outage ended.

**Found by.** An independent attack on [the fixes for repeated carts](bug-repeated-cart-releases-part.md), which caused it.

**Cause.** It kept its context's deadline, and dropped the cancellation.

**Fix.** It gives up one timeout of the client's after it has been cancelled.

**Test.** `TestACancelledCartDoesNotWaitOutALongDeadline`, which failed before.

**Cost.** None. **Tried and failed.** Nothing.
