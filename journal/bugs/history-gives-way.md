# The history is cut under a reader that keeps up (open)

**Found** by the tests of memory and of small disks, when the history was first turned on. Feeds, `larch backup --follow` and `larch undo` lose their place, and are told.

**Cause.** [The history gives way](../history-gives-way.md) so that it never refuses a write or overruns a node's memory.

**Mended for floods.** A flood of large values first cut the history at a fixed rate, and then only if the process had also used nine tenths of `--memory`. That rule is gone.
These are the nodes' peaks under 15 s of values of 1 MiB. With no rule the history was never cut.

| `--memory` | With the fixed rate, on four crowded cores | With no rule, likewise | With no rule and [bounded memtables](large-values-linger-in-memory.md), on three cores |
|--:|--:|--:|--:|
| 128 MiB | 117 to 125 | 116 to 119 | 118 to 121 |
| 256 MiB | 190 to 212 | 191 to 204 | 198 to 201 |
| 512 MiB | 350 to 355 | 353 to 361 | |

We had kept the narrower rule since an idle machine once gave 288 MiB for 256 without it. But on 32 idle cores the peaks were 186 to 191 MiB, far below those at which it acted.
Sharing each value between its row and its change has not been tried.

**Mended for compactions.** A majority whose journals were nearly full for half a second lost all of its history. Long carts beside large values did that on nodes of 256 MiB, and so could two nodes that caught up together.
That rule is gone too. Such a shortage passes in moments, [writes wait for it](../keeping-within-memory.md), and giving up the history only ever halved what they add.
A leader of 377cd68f still follows the old rule. A newer one ignores what an older node says of its compactions.

**Not fixed.** On a majority of full disks, keeping the history means refusing sales.
A follower whose history kept breaking warned only once, and now warns again after each `--timeout`. That warning has no test.

**Test.** TestAFloodOfLargeValuesStopsNoReaderThatKeepsUp, TestCompactionsThatAreBehindOnEveryNodeCutNoHistory. TestTheHistoryGivesWayBeforeADiskFills shows what remains.
