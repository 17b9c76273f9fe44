# Two carts that wanted the same last units were both refused

**How it showed.** Two stores each had the last of a product, and a cart named in each wanted both. Both got `INSUFFICIENT` in over 90% of 200 races. `CART.SOURCE` had no winner in 78 of 100.

**Found by.** An independent review from outside the project's own tests, on real processes.

**Cause.** Each record took its own range's line first, and then asked the key that its rival held. That refusal was final.

**Fix.** From format 12, [a change that is short while it holds units yields them, and looks again](../rival-carts.md).

**Tests.** `TestOfRivalCartsExactlyOneIsFilled`, and `TestEveryStateIsSafeAndCanBeFinished` for the new steps.
