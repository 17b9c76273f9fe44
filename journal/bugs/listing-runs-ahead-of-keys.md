# `CART.LIST` left out a cart whose units were still held

**How it showed.** A cart expired while a listing was under way. The listing lacked it, and a `STOCK.GET` that was sent afterwards still showed its two units held.

**Found by.** The simulator, in seed 91001934 of `58445c28`.

**Cause.** A listing [awaits no step that began after it](../listing-carts.md), so that it ends on a busy range. For a reserve it shows the cart as it was. But for an ending or a part sale it showed the outcome, which had yet to reach the keys.

**Fix.** A cart that is ending is listed as it was, with no time left. The record cannot say what was in force before a part sale, or before an ending whose last version was refused or cut short, so those are awaited.

**Cost.** Such waits do not overlap. A listing beside many part sales across regions can be `TRYAGAIN`. That was not measured.

**Test.** `TestAPageOfCartsShowsNoOutcomeOfAnUnsettledStep`.
