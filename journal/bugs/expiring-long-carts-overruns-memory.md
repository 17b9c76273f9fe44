# Long carts that expired together took a small node beyond `--memory`

**How it showed.** Three one-core nodes had 256 MiB each, and 20,000 carts of 256 lines in four ranges fell due together. The nodes went from 94% of their memory to 222%, and the stock was free after 105 s.

**Found by.** An independent review of the limits, on real processes.

**Cause.** There were three.

1. The driver counted every expiry alike, and learned a cart's size only after its expiry had begun. So 2,080 carts of 256 lines could begin at once.
2. Compactions got about a hundredth of a busy core, so the journal filled though the disk was idle.
3. A leader took expiries and their writes to lines however full its journal was, though each adds a row, a line and a change.

**Fix.** [Compactions take longer turns while they are behind, and every write waits for a full journal](../keeping-within-memory.md). That page has the traces and the figures.

For the first cause, an appointment now carries the size of its record, and counts in the pace once for each 64 bytes. A record of under 320 bytes counts as it did, so ordinary carts keep their pace.
Longer ones expire fewer at a time, which can make a crowd of them later where round trips are long. That was not measured.

**What was tried first.** Each figure is one run, on a crowded machine. The stock was free after 62 to 71 s in every run but the first.

| Design | Highest peak, in % of `--memory` |
|---|---|
| Before | 222 |
| **Expiries weigh by their records' size** | 131 |
| That, and a leader whose store is stalled refuses `CartTend` | 111 with the load on other cores, and 129 |
| That weight, and long carts are slowed to 4,096 lines a second while the driver's node is behind with compactions | 127 |
| All three | 128 |
| All three, and such a leader refuses `CartLine` too | 118 |

We expected the refusal to be the cure. It gained nothing that these runs can show, and it would delay every cart's expiry, so we kept only the weight. [The patch](../patches/expiries-wait-for-compactions.patch) has the refusal of `CartTend` and the slowing.

We then guessed that drivers sent lines to a node that was behind, and must go by the slowest one. That was wrong too: no refusal could help much while the compactions starved.

**Tests.** `TestFewerLongCartsThanShortOnesExpireAtOnce`, `TestCompactionsKeepUpThoughTheyWaitLongForEachTurn` and `TestExpiriesWaitWhileTheirLeaderHasNoMemoryForThem`, one for each cause.
