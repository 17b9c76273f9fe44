# `STOCK.STATUS` called an expired cart's hold released

**Found by.** An independent review of the promises. The manual had it as a limit.

**How it showed.** A cart that was named after a hold ran out. The hold's status was `RELEASED`, though its commit said `EXPIRED`.

**Cause.** The key stored one fate for both, though the write to its line says which it is.

**Fix.** From format 10 it stores the expiry. A line that has sold a part stays `COMMITTED`. It costs nothing.

**Test.** `TestTheHoldOfAnExpiredCartIsExpired`.
