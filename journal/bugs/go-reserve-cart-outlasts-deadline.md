# `ReserveCart` outlasted its deadline

**How it showed.** Given 0.3 s, it returned after 20.

**Found by.** An independent review of the clients.

**Cause.** The caller waited while a cart in doubt was given up.

**Fix.** That goes on in the background, and [only for a made-up hold](go-granted-cart-released-behind-caller.md).

**Cost.** A program that exits at once leaves the cart to expire.

**Test.** `TestACancelledCartIsReleasedUnlessItMayBeShared`.
