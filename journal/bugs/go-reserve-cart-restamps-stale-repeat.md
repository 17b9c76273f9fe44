# `ReserveCart` sold an order twice after `ErrStale`

**How it showed.** A timely repeat was cut off for longer than the id window, and then made a new cart.

**Found by.** An independent review of the clients.

**Cause.** What it sent to end a doubt had a new token and stamp.

**Fix.** For a cart that may be shared, the second request carries on with the first. After `ErrStale` nothing more is written. `Close` waits for the releases of other carts, or names the carts that it leaves.

**Cost.** `Close` can take ten seconds. After `ErrStale` a named cart may stay held until it expires.

**Test.** `TestANamedCartInDoubtIsNeverStampedAgain`, `TestCloseFinishesTheReleaseOfACartInDoubtOrSaysSo`.
