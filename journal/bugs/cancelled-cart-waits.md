# A named `ReserveCart` that was cancelled waited out its whole deadline

**How it showed.** It had a deadline of an hour, and was cancelled after a second of an outage. It returned only when the outage ended.

**Found by.** An independent attack on [the fixes for repeated carts](repeated-cart-releases-part.md), which caused it.

**Cause.** It kept its context's deadline, and dropped the cancellation.

**Fix.** It gives up reserving one timeout of the client's after it has been cancelled. If the context had ended before the call, nothing is sent.

**Test.** `TestACancelledCartDoesNotWaitOutALongDeadline`, which failed before.

**Cost.** It still outlasts its context, as its comment says. It can succeed, and its caller must then release the cart or let it expire.

**Tried and failed.** Giving up as soon as the context ends, and undoing the cart. [That split sales](cart-claims-did-harm.md) on a healthy cluster, and was undone.
