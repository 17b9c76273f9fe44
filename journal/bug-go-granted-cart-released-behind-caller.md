# A confirmed cart was released by an earlier call

**How it showed.** One server's `ReserveCart` returned `ErrUnknown`. Another's repeat succeeded, and the first released the cart 12 s later.

**Found by.** An independent review of the fixes.

**Cause.** [A fix](bug-go-reserve-cart-outlasts-deadline.md) let that release go on after its call had returned.

**Fix.** A cart whose hold the caller chose is never released for a doubt, since any such release can land late.

**Cost.** After `ErrUnknown` it stays held until it is repeated, released or expires.

**Test.** `TestANamedCartInDoubtIsNeverReleased`.
