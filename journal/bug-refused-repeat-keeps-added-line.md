# A refused repeat of a cart that was being sold kept the lines that it added

**How it showed.** A cart's sale had begun, and `ReserveCart` was called under its name with other lines. One of them was refused, so the call failed. The new lines that it did reserve stayed held until they expired.

**Found by.** An independent attack on [the fix for repeats](bug-repeated-cart-releases-part.md). Before that, they were released, and so was the rest of the sale, which was worse.

**Cause.** A repeated `RESERVE` gets its first answer, so the client could not tell a line that it had added from one that was being sold.

**Fix.** A named call asks about each line before it reserves. If it fails and finds a line sold, it releases those that had no hold then.

**Test.** `TestARefusedRepeatOfASoldCartReleasesTheLineThatItAdded`, which failed before.

**Cost.** A named cart takes three writes for each line, and three round trips, where it took two. If a line's range is away and the context has no deadline, it fails after four of the client's timeouts, where it was three.

**Thought through, and dropped.** Releasing every line that [no sale has claimed](bug-failed-reserve-meets-sale.md). A sale that was begun by hand has claimed none, so that is the older bug.
