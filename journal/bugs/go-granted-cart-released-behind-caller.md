# A confirmed cart was released by an earlier call

**How it showed.** One server's `ReserveCart` returned `ErrUnknown`. Another's repeat succeeded, and the first released the cart 12 s later.

**Found by.** An independent review of the fixes.

**Cause.** [A fix](go-reserve-cart-outlasts-deadline.md) let that release go on after its call had returned. But any release can land late.

**Fix.** Each call's reserve carries a claim, which the record keeps. A call in doubt abandons its own claim, and that bars its late copies. The record releases the cart when the last claim is abandoned, unless any other write has succeeded on it.

**What failed.** Never releasing a cart whose hold the caller chose. Its stock then stayed held, which broke `ReserveCart`'s promise.
At first a second copy of the abandoning was answered while the lines were still being freed. The audit of promises found that, and `TestARepeatedAbandonWaitsUntilTheLinesAreFree` holds it.

**Cost.** Nine bytes in an open record. It needs format 10: until an upgrade is finalized, such a cart may stay held, and the error says so. A cart that more than eight calls claim at once stays until it is ended or expires.

**Test.** `TestACartIsReleasedWhenAllWhoMayHaveItHaveAbandonedIt`, `TestACartInDoubtIsReleasedUnlessAnotherCallHasIt`.
