# The mend makes a lost sale on top of a stock-take that a woken leader had logged

**Open.** It hides units, and never offers any that are not there. `larch recover` names the key among the sales that it has made again.

**Found by** an independent review of recovery, on real processes. 377cd68f has it too.

**How it shows.** A key's leader freezes, and a cart sells 3 of 10. The other replicas are lost. The leader wakes, and logs a stock-take of 7, which gets `UNKNOWN`. After the recovery its repeat gets `OK`, and the key has 4.

**What was tried.** A key remembered when the tail had counted it, and only listed a sale that was decided before that. [That patch](../patches/tail-remembers-recounts.patch) mended the script, and was taken out again:
a second review showed that it sold stock twice. The entry has the time of the leader's waking, and not of the stock-take's sending.

| One history | The other |
|---|---|
| The sale is confirmed. A stock-take is then sent, and waits in the frozen leader's socket. | A stock-take waits in that socket. Its repeat is confirmed by the others, and the sale comes afterwards. |
| The count allows for the sale. | It does not. To skip the sale put 3 units back on sale, on 20 keys of 20, and `larch verify` passed. |

The survivor has the same log in both, if the two fall within one tick. So the sale is made.

**Not built.** The repeat of such a stock-take could be answered `STALE` and not `OK`. That would mend no count, and `OK` is true: the stock-take was applied in both histories. Only its order is unknown.

**Tests.** `TestALateCopyOfAnEarlierStockTakeCancelsNoSale`. `TestKnownIssueALostSaleIsMadeOnTopOfALaterStockTakeOfTheTail` is expected to fail.
