# `ReserveCart` said `ErrStale` after half a second

**How it showed.** With full disks and a paused leader, 40 of 12,283 calls were told not to retry, though the id window was a day.

**Found by.** An independent review of the fixes.

**Cause.** The client asked once more about a cart in doubt, by resuming its write. A full range bars such a copy with `Stale`, which the router passes on to whoever has resumed a call.

**Fix.** The client resumes no write. It asked again only to avoid releasing another call's cart, which [claims](go-granted-cart-released-behind-caller.md) now rule out.

**Cost.** A call without a deadline has one timeout in which to learn its outcome, like any other, where it had two.

**Test.** `TestANamedCartInDoubtIsNeverStampedAgain`, which had expected the wrong error.
