# A listed cart could show the time of a change that was then refused

**Fixed.** Only `ms_left` in `CART.LIST` was wrong. No count was, and the command had not been released.

**Found by** the recorder's trial `carts-together`, in 3 of 150,000 carts, on the first run in which it [judged listings](../promises-of-sourcing.md).

**How it showed.** A cart had version 1 with a ttl of 30 ms. Version 2, with a ttl of 2 s, was refused. A listing beside it said "version 1, 1,999 ms left", and 30 ms later a commit got `EXPIRED`.

**Cause.** A listing does not await a change that began after it came to the range, and lists the cart as it was. But it took the time from `Record.Expiry`, which counts the deadline that an undecided change asks for.
`CART.GET` uses the same, rightly, since it waits for the change.

**Fix.** A listing shows the deadline of the version in force. `TestAListedCartHasNoTimeFromAChangeThatMayBeRefused` fails without that.
