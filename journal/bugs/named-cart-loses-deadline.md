# A named `ReserveCart` lost its deadline, and could still release part of a sale

**How it showed.** With a deadline of a minute, it failed after the client's 10 s in an outage of 14. And a repeat that added a line which was out of stock released the unsold lines of a cart whose sale had begun.

**Found by.** An independent attack on [the fix for repeats](repeated-cart-releases-part.md), which had caused the first.

**Cause.** The deadline was dropped with the cancellation. And of all refusals, only a conflict had the call ask whether a line was sold.

**Fix.** A deadline that is longer than the client's timeout is kept. Every named call asks before it releases.

**Test.** `TestANamedCartHasAllOfALongDeadline`, and one more case in `TestACartThatIsReservedAgainIsWholeOrReleased`. Both fail without it.

**Cost.** A named cart that is refused takes one more round trip.

**Since then.** [Lines that such a repeat has added](refused-repeat-keeps-added-line.md) are released too, if the sale began before it did.
