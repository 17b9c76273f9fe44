# A hold of over 40 bytes sold twice on a key

**How it showed.** It was used by a cart and by a single hold. Its release did not bar a cart either.

**Found by.** An independent review of the clients.

**Cause.** A cart's line shows its key only a digest of such a hold.

**Fix.** From format 10 [the key refuses](single-hold-shares-carts-name.md) a single hold that follows the cart. `ReserveCart` looks for an earlier use once the cart is granted, and releases it if there is one.

**What failed.** To look before the reserve left a gap between the two checks. To store a digest for each long single hold would have doubled its ids.

**Test.** `TestTheReleaseOfALongSingleHoldBarsItsCart`, `TestNoCommandOnASingleHoldTakesACartsLineForOne`.
