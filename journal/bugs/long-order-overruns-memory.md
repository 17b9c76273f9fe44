# Ending an order with hundreds of part sales took a node beyond `--memory`

**How it showed.** An order had had 600 part sales of 256 lines, with keys of 1,000 bytes. Its `CART.RELEASE` took 3.9 s, and took a node of 512 MiB from 354 to 1,108 MiB. With 1,024 sales, all three replicas passed 1,600 MiB.

**Found by.** An independent review of the limits, on real processes.

**Cause.** A part sale's receipt has the sale's lines, and is kept for good while the cart lives. At the ending, `redateReceipts` copies every receipt, and writes each again to the ids and to the history, all within one entry.
No save can come between, so the memory is several times the size of all the receipts. In the test, an ending leaves 2.7 MB unsaved after 20 sales of 64 lines, and 10.5 MB after 80.

**Fix.** From format 12 an ending dates only the first 256 KiB of receipts. The record stays in the tree of carts with the name of the next, and counts as due at once.
Each `CartTend` dates as much again, and the last moves the record to the ids. The same order's release now takes no measurable time, and the node goes from 339 to 370 MiB.

A receipt used to last exactly as long as its record. Now it lasts for the id window from the ending, and may go before the record. Only a repeat from beyond the window can tell.

| Option | Why not |
|---|---|
| Move the record at once, and date the receipts after it | They would outlast it, and the next cart of that name would take them for its own sales. |
| Keep only a digest for good, and a sale's lines for a window | A long-lived cart could no longer be mended, and the number of receipts would still be unbounded. |
| Read the receipts in batches, within the one entry | The entry's own writes are most of the memory. |

**A regression on the way.** A restore turns a range's clock back by up to 99 ms. An independent review restored to a moment amid the steps, and the record was then dated before some receipts.
22 of 72 new orders under such names got `OK` for part sales that sold nothing. The record is now dated at the end of its tenth of a second; see `TestALongOrderIsDatedNoEarlierThanItsReceiptsThoughTheClockIsTurnedBack`.

**What stays.** A name that has no cart, but receipts of refused sales, has them all dated in one entry when a cart takes it. Each has a few bytes besides the name.

**Tests.** `TestTheEndingOfALongOrderTakesNoMoreMemoryThanThatOfAShortOne`, and `TestALongOrderOutlastsItsReceiptsHoweverLateTheyAreDated` with a split and a crash between the steps.
