# A node with many cores and little memory went far beyond `--memory`

**Found by** [the floods of the release](../release.md).

**How it showed.** Three nodes wrote and read values of 1 MiB in 128 ranges for 25 s, while one was paused nine tenths of the time. They shared three real cores.

| `--memory` and `--cores` | Largest peak, MiB |
|---|--:|
| 256 MiB, 32 | 361 |
| The same, with only two cores' workers for applying, saving and fetching, and their share of admission | 354, 328 |
| 256 MiB, 2 | 236 |
| 128 MiB, 2 | 162 |

**Wrong guess.** That to bound those workers would be the cure. Something else that grows with the cores takes most of it, and was not traced.

**Fix.** `--cores` is now a limit, which the memory can lower: a node uses one core for each 128 MiB, or two, as it did by default.

**Test.** `TestANodeUsesOnlyTheCoresThatItsMemoryAllows`.

**Cost.** Such a node has fewer cores, and says so in its log.

**The last row.** At 128 MiB, the binary and the slack that the collector is given when it falls behind were too much of the whole.
[The store's shares now leave the binary out, and the pool gives way](../keeping-within-memory.md). Six such floods then peaked at 93 to 97%.
The test is `TestTheSmallestNodeHasRoomForItsCollectorsOvershoot`.
