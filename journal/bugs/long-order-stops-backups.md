# The ending of a long order stopped every backup, and the rebuilding of a node

**Found by** two independent reviews, of carts at their limits and of backups.

**How it showed.** One cart of 256 lines was shipped in 100 lots, and ended. For the next hour `larch backup` failed with "did not answer in time", and `--follow` archived nothing of any key,
while the nodes spun on 1.6 cores. With 1,000 lots, a node with a new disk stayed a learner for good, and nothing was logged.

**Cause.** An ending dates all of a cart's receipts afresh, and put 1,024 of them in one change of the history. That bound counted items, from a time when a receipt had eight bytes.
Since format 10 a receipt has its sale's lines, up to 270 KB. Two carriers then met their own limits, and neither said so:

- No page of a sweep can have an item of over about 1 MiB. The router asked for that page again without end.
- A snapshot's chunk never divides a pair or a page, and the transport refuses a message of over 16 MiB. The sender took that for a loss, and sent it again without end.

**Fix.** Format 11 must be applied as it was, and 377cd68f has already stored such changes. So the carriers were mended first, for a change of any size:

- A sweep gives a large change in parts. Each part is a change in its own right, with the same key and time, so archives, restores and exports need to know nothing of parts.
  The cursor counts the pairs that it has passed. A node of 377cd68f would drop that count, and be given the first part for ever, so a sweep says that it takes parts.
- A listing whose next item fits in no page fails at once.
- A snapshot sends a chunk that no message can carry as fragments, which the receiver joins. That also covers a file's index, which comes in one piece.
  Fragments are a new kind of message, since a receiver of 377cd68f reads any other value of the chunk's flag as "last".

From format 12 an ending cuts its changes by bytes too, and `Range.Record` asserts the bound.

**Not taken.**

- Sending a large change's bytes in slices, for the node to join. A backup's reply would then have had up to 270 MB.
- Dating a sale's lines once, for an id window from the sale, and only its digest with the cart. That would make endings small, but a recovery could then no longer mend an old part sale of an open cart.

**What remains.** The ending still rewrites all of its receipts in one entry, so [a very long order takes a node beyond its memory](../../docs/known-issues.md).
To read a part, a node reads the whole stored change again. That is quadratic, but only for what earlier formats stored, and only for the history's hour.

**Tests.** `TestTheEndingOfALongOrderIsSweptInItemsThatFitAPage`, `TestAnItemThatFitsNoPageIsAskedForOnce`, `TestAPairThatIsLargerThanAnyMessageArrives`,
and the mutants `sweep-skips-parts-of-change` and `ending-of-long-order-is-one-change`.
