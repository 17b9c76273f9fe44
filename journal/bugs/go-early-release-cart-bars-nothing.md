# A `ReleaseCart` that came first barred nothing

**How it showed.** It named one of two keys, and 7 of 20 carts were then granted.

**Found by.** An independent review of the clients.

**Cause.** It was recorded only under a name drawn from the keys that it was given.

**Fix.** If no key leads to a cart, the hold is released on each of them first.

**Cost.** Such a release takes a round trip for each key.

**Test.** `TestAReleaseThatComesFirstBarsTheCart`.
