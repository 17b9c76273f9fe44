# A repeated `ReserveCart` released part of a cart

**How it showed.** A named cart was reserved again with one quantity changed. The call failed with `CONFLICT`, left that line held, and released the rest, even if their sale had begun.
And a call whose context had ended released its lines while a repeat under that name was selling them. In a race that was aimed at this, 79 of 2,500 carts were partly sold. `CommitCart` said so each time.

**Found by.** An independent review of `client/cart.go`.

**Cause.** A refusal was taken to show that no earlier call had succeeded, which is untrue of a conflict. And the end of a context counted as a failure of the cart, though its name may be in use elsewhere.

**Fix.** After a conflict the call asks whether a line is sold, and then releases nothing. Otherwise the conflicting lines go with the rest. If every line conflicts, all are left as they were.
A call with a name goes on though its context has ended.

**Test.** Four more cases in `TestACartThatIsReservedAgainIsWholeOrReleased`, three of which failed before. In the same race no cart was partly sold.

**Cost.** A named call that is cancelled now holds its stock and succeeds, so its caller must release it or let it expire. It can take three times the client's timeout, where it was two.
If two carts are given one name and share a key, the second's failure can release the first's line there whatever its quantity. Before, it could only if the quantities were equal.

**Since then.** A call that failed for a fault could still meet the sale of a repeat. [That is mended](failed-reserve-meets-sale.md) for a sale that has claimed its lines.
