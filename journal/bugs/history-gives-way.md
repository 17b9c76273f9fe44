# The history is cut under a reader that keeps up (open)

**Found** by the tests of memory and of small disks, when the history was first turned on. Feeds, `larch backup --follow` and `larch undo` lose their place, and are told.

**Cause.** [The history gives way](../history-gives-way.md) so that it never refuses a write or overruns a node's memory.

**Narrowed.** A flood of large values cut the history at a fixed rate, whatever memory the node had left. It now does so only if the process has also used nine tenths of `--memory`.
These are the nodes' peaks under 15 s of values of 1 MiB, on four crowded cores. With no rule at all the history was never cut.

| `--memory` | With the fixed rate | With no rule |
|--:|--:|--:|
| 128 MiB | 117 to 125 | 116 to 119 |
| 256 MiB | 190 to 212 | 191 to 204 |
| 512 MiB | 350 to 355 | 353 to 361 |

We kept the rule for a node that is short, since an idle machine once gave 288 MiB for 256 without it.
On 32 idle cores, three alternating runs of each gave peaks of 185 to 193 MiB of 256 before the change, and 186 to 191 after it.

**Not fixed.** On a full disk, keeping the history means refusing sales. Near the limit of memory it could be kept by slowing large writes, but Redis libraries resend what is slow.
Sharing each value between its row and its change has not been tried. A follower whose history kept breaking warned only once, and now warns again after each `--timeout`. That warning has no test.

**Test.** TestAFloodOfLargeValuesStopsNoReaderThatKeepsUp passes with memory to spare, and is expected to fail without.
