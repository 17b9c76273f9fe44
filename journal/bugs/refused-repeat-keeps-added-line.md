# A refused repeat keeps the lines that it added, if the cart's sale begins meanwhile

**How it shows.** `ReserveCart` is called under a cart's name with other lines, and fails. The cart's sale begins during the call, or its sold lines are out of reach at first.
The new lines that the call did reserve stay held until they expire, or `ReleaseCart` is given just those. It used to be so for a sale that had begun earlier too.

**Found by.** An independent attack on [the fix for repeats](repeated-cart-releases-part.md). Before that, they were released, and so was the rest of the sale, which was worse.

**Cause.** A repeated `RESERVE` gets its first answer, so the client cannot tell a line that it has added from one that is being sold.

**Fix, in part.** A named call asks about each line before it reserves. If one is sold, it asks again. A line that has no hold then is no part of the sale, and is released if the call fails.

**Test.** `TestARefusedRepeatOfASoldCartReleasesTheLineThatItAdded`, which failed before. `TestARepeatThatIsOvertakenByASaleReleasesOnlyTheLineThatItAdded` is expected to fail.

**Cost.** A named cart takes three writes for each line, and three round trips, where it took two. If a line's range is away, it fails after four of the client's timeouts, where it was three.

**Tried and failed.** Releasing every line that had no hold when the call began. The first call may have made it since, so that split a sale that was made by hand. The second test shows it.

**Thought through, and dropped.** Releasing every line that [no sale has claimed](failed-reserve-meets-sale.md). A sale that was begun by hand has claimed none, so that is the older bug.

**Closed.** A repeat with other lines is refused by the cluster, which gives back whatever it had added before it answers; see [naming carts](../naming-carts.md). `TestARepeatThatDiffersChangesNothing` holds it.
