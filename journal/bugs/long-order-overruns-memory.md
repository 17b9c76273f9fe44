# Ending an order with hundreds of part sales takes a node beyond `--memory`

**How it showed.** An order had had 600 part sales of 256 lines, with keys of 1,000 bytes. Its `CART.RELEASE` took 3.9 s, and took a node of 512 MiB from 354 to 1,108 MiB. With 1,024 sales, all three replicas passed 1,600 MiB.

**Found by.** An independent review of the limits, on real processes.

**Cause.** A part sale's receipt has the sale's lines, and is kept for good while the cart lives. At the ending, `redateReceipts` copies every receipt, and writes each again to the ids and to the history, all within one entry.
No save can come between, so the memory is several times the size of all the receipts. In the test, an ending leaves 2.7 MB unsaved after 20 sales of 64 lines, and 10.5 MB after 80.

**Not mended.** Reading the receipts in batches would save only the first copy, since the entry's own writes are most of the memory. The cure changes how an entry is applied, so it needs a format.
The record should stay listed after its ending, with the name of the next receipt to date. Each `CartTend` would date 256 KiB of receipts, and the last would move the record to the ids.
Receipts dated in early steps must then outlast the record, which is dated last: either the record takes the time of the first step, or each receipt gets a margin. Recoveries, merges and restores amid those steps need tests.

**Test.** `TestTheEndingOfALongOrderTakesNoMoreMemoryThanThatOfAShortOne`, which is expected to fail.
