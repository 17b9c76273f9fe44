# A repeat of a sold cart succeeded with quantities that nobody had checked

**How it showed.** A cart of one and one was sold, and the disks filled. `ReserveCart` under its name for 500 and 500 then succeeded, and so did `CommitCart`. With room on the disks it was a conflict.
And a repeat that failed with `ErrPartlySold` returned an empty cart, of which `CommitCart` sold nothing and succeeded.

**Found by.** An independent attack on [the fixes for carts](cart-claims-did-harm.md). The first was older than those.

**Cause.** A line counted if an extension found its hold, though its reserve had not been answered. Only a reserve compares the quantity.

**Fix.** A repeat succeeds only if every reserve was answered. With `ErrPartlySold` the cart is returned too, so that its sale can be finished.

**Test.** A case of `TestACartThatIsReservedAgainIsWholeOrReleased`, and the end of `TestARepeatOfASoldCartFailsIfALineIsNotHeld`. Both failed before.

**Cost.** On full disks, or under overload, a faithful repeat of a cart that is being sold fails with `ErrPartlySold` too. It releases nothing. **Tried and failed.** Nothing.
