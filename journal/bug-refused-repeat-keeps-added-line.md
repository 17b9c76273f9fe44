# Open: a refused repeat of a cart that is being sold keeps the lines that it added

**How it shows.** A cart's sale has begun, and `ReserveCart` is called under its name with other lines. One of them is refused, so the call fails. The new lines that it did reserve stay held until they expire, or `ReleaseCart` is given just those.

**Found by.** An independent attack on [the fix for repeats](bug-repeated-cart-releases-part.md). Before that, they were released, and so was the rest of the sale, which was worse.

**Cause.** A repeated `RESERVE` gets its first answer, so the client cannot tell a line that it has added from one that is being sold.

**Thought through, and dropped.** Releasing every unsold line, which is the older bug. A fix needs a reply that says whether it is a repeat. That has not been tried.

**Test.** `TestARefusedRepeatOfASoldCartReleasesTheLineThatItAdded`, which is expected to fail.
