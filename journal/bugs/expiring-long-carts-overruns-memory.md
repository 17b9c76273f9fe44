# Long carts that expire together take a small node beyond `--memory`

**How it showed.** Three one-core nodes had 256 MiB each, and 20,000 carts of 256 lines in four ranges fell due together. The nodes went from 94% of their memory to 222%, and the stock was free after 105 s.

**Found by.** An independent review of the limits, on real processes.

**Cause.** There are two.

1. The driver counted every expiry alike, and learned a cart's size only after its expiry had begun. So 2,080 carts of 256 lines could begin at once.
2. A leader takes expiries and their writes to lines however far its compactions are behind, though each adds a row, a line and a change. The journal then stays at its hard limit, and the history is cut.

**Mended in part.** An appointment now carries the size of its record, and counts in the pace once for each 64 bytes. A record of under 320 bytes counts as it did, so ordinary carts keep their pace.
Longer ones expire fewer at a time, which can make a crowd of them later where round trips are long. That was not measured.

**What was tried.** Each figure is one run, on a crowded machine. The stock was free after 62 to 71 s in every run but the first.

| Design | Highest peak, in % of `--memory` |
|---|---|
| Before | 222 |
| **Expiries weigh by their records' size** | 131 |
| That, and a leader whose store is stalled refuses `CartTend` | 111 with the load on other cores, and 129 |
| That weight, and long carts are slowed to 4,096 lines a second while the driver's node is behind with compactions | 127 |
| All three | 128 |
| All three, and such a leader refuses `CartLine` too | 118 |

We expected the refusal to be the cure. It gained nothing that these runs can show, and it would delay every cart's expiry, so we kept only the weight. [The patch](../patches/expiries-wait-for-compactions.patch) has the refusal of `CartTend` and the slowing.

**What remains.** The second cause. Usually one node peaks well above the others. Our guess is that it is sent lines by drivers whose own nodes are not behind, so a driver must go by the slowest node that its lines reach.
The node is also at 94% before anything expires, which leaves no room for a journal at twice its budget.

**Tests.** `TestFewerLongCartsThanShortOnesExpireAtOnce` for the first cause. `TestACartWaitsToExpireWhileItsLeaderHasNoMemoryForWrites` shows the second, and is expected to fail.
