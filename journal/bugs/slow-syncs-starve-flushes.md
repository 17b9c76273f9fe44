# A spell of slow syncs starved the flushes, until all writes stopped

**How it showed.** While other programs wrote gigabytes to its disk, a node's syncs took 100 to 600 ms for ten seconds. Its writes waited up to 9.6 s, and callers gave up 79,000 commands.

**Found by.** A trace of every use of the disk, in a run that was meant to count [the bytes of a cart](../bytes-and-syncs.md).

**Cause.** A [turn](../stalls.md) that took too long made the next piece smaller, whatever it had waited for. So pieces fell to 256 KiB, each of which still waited as long.
The allowance for a turn did follow the log's syncs, but by one part in 256 at each, and a slow disk has few. With syncs of 30 ms, flushes and merges together wrote 4 MB a second, where the shop needs 60.
By reading, the state's memtables then filled, and every save waited for a flush.

**Fix.** Once even the smallest piece takes too long, later turns may take three times as long as that one did. If it had waited for something else, pieces then grow at little cost.
The allowance fades with each turn, and ends when the log has a quick sync.

**Tests.** `TestBulkWorkGoesOnWhileEverySyncIsSlow` and `TestPiecesShrinkWhenTheDiskBecomesNarrow`. We also had three nodes take 7,000 carts a second, in a build that added 30 ms to every sync for 25 s. This is one run of each:

| | The worst five seconds' p99 of writes | Attempts refused | Commands given up |
|---|--:|--:|--:|
| Before | 4,882 ms | 87,544 | 12,552 |
| After | 135 ms | 0 | 0 |

Two more runs, on cores that other work shared, had 299 and 189 ms, and nothing was refused or given up. All three were of the earlier forms below. In the test's model, the final one writes 20 MB a second in such a spell.

**Cost.** On a disk that is really narrow, the log can wait for up to three times the smallest piece.

**Tried and failed.** At first the allowance did not fade. On a disk of 200 MB a second, the large pieces could then keep the log's syncs at 20 ms after the spell, and so keep themselves large.
We also took any turn that was slower than 25 MiB a second for one that had waited, since no disk that carries a shop is so slow. An independent review throttled the disks of a lightly loaded cluster to 8 and 20 MiB a second.
Its p99 of writes was 729 and 148 ms, where 377cd68f had 73 and 21. That guess about disks is gone.

**What is left.** A piece has 4 MiB at most, and there is one turn at a time. So if every sync takes over about 60 ms for long, a node at the shop's peak still falls behind.
