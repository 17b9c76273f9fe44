# After the first fix of forks, a stock-take was lowered, a part sale was `OK` unsold, and a late recovery halved a transfer

**Found by.** An independent review of [that fix](../forks-and-the-mend.md), on real processes. 377cd68f has all three too.

| How it showed | Cause | Fix |
|---|---|---|
| A woken leader logged a stock-take of 7, sent after a sale of 3 that it lacked. Its repeat got `OK`, and the key had 4. | The mend took the tail to come before every lost write, which a fork does not. | [None that is safe](mend-lowers-unconfirmed-stock-take.md). |
| The repeat of a part sale of the tail got `OK`, though the lost cart had disowned it and no key had sold. | A lost cart answered any part sale from its receipt. | From format 12, a receipt that the cart disowns is not used, so the answer is `STALE`. |
| A recovery over an id window after the loss left a transfer as 10 and 13, unlisted. | The other ranges went on forgetting while one had no majority. | No tick is added while the directory's leader sees such a range. It sees its own neighbours' silence at once, and that of others only when they are given up, which a whole region never is. Heartbeats with every node would close that hole, and were not tried. Ids then take room for as long as the outage lasts. |

A fourth was new. After a second recovery that came before a forked part sale had been checked, `larch recover` and `larch verify` failed for ever on a sale that a key rightly refused.
The record disowned sales from its latest gap on, and the key from its earliest. Both now go by the earliest.

**Tests.** `TestASecondRecoveryBeforeTheFirstCheckLeavesNothingThatCannotBeMended`, `TestTheRepeatOfAPartSaleThatALostCartDisownsIsNotOK`, and scenario `recover-after-the-id-window`.
