# An independent review of the new hot path

**The problem.** Replication by rounds, installed saves, published rows, the buffer pool, batched admission and the scheduler were all rewritten at once.
The simulator runs one task at a time, so it cannot see reused memory, lost wake-ups, or work that a network reader does for a pool.
A model that wrote none of it read that code, and ran it on real processes. The machine had about ten runnable threads for each core throughout.

**The result.** No write was lost or applied twice, no answer was wrong, no hold ended early, and no data race was reported. There were two faults:

- [A network reader fell behind beside a busy pool](bugs/reader-falls-behind-busy-pool.md), and its node took live peers for dead.
- [The directory's replicas differed after an upgrade](bugs/upgrade-divides-directory.md) from 950f4fe.

## What was run

| Run | Size | Outcome |
|---|---|---|
| `larch chaos` with invariants, every kind of fault, on 3 nodes; and on 4, after the fixes | 698,000 commands, 101 faults, 23,000 saves installed | Every promise kept |
| Under the race detector, 4 nodes, 19 kinds of fault | 40,000 commands, 33 faults, 2,100 saves | Kept |
| With delays (see below), five replicas on 6 nodes | 48,000 commands, 50 faults, 12,000 saves | Kept |
| With delays, under the race detector | 25,000 commands, 44 faults, 2,400 saves | **Failed**: one cart had too many keys, attempts or versions to be judged. Half of all accepted commands had ended unknown. The other verdicts were kept. |
| The same, once the memory of runs was recycled | 26,000 commands, 36 faults, 2,000 saves | Kept |
| The shop at 100,000 commands a second, with default tuning, a pause and a kill | 5.2 million answers | None wrong, no save disputed |
| TLS, with each node paused in turn, three times over | 2.7 million answers | None wrong, equal checksums |
| 950f4fe killed under load, then this build with splits and kills, at 128 MiB; three replicas, and one | 260,000 commands, each repeated at the end | Every count and repeat right. The directory's fault. |
| Awkward keys through saves, merges and the pool, against a map | 200 seeds | Equal. The test is kept, with six seeds. |
| The three failures of `make full-size` | Twice | The first time, the purges **failed** by a stall, and the run was stopped. The second time all three passed, though that build still had the reader's fault. |

The delays were an overlay on the source. At about twenty seams it yielded one time in ten, and sometimes slept for up to 8 ms: for instance between holding a round's
groups and logging it, between the published rows and the saved ones, and inside an epoch's section. The buffer pool had 48 KiB, so that it always evicted.
That also puts it in Go's heap. **The race detector does not see a pool of 2 MiB or more**, which is mapped outside the heap.

## Suspicions that reading dismissed

| Suspicion | Why it holds |
|---|---|
| A prepared Work is recycled while its round still has the data, or while a follower holds it | A visit counts acknowledgements before it proposes. Only a leader dispatches such a Work, and a leader's is never held. |
| A segment of the log is recycled under held entries | Trimming stops at the replica's applied index, which moves only when they are handed back. |
| A snapshot, a split or an erasure overtakes held entries | Every task and admin command applies them first. |
| A round overtakes a step's entry in the log | The groups are held until the round has been appended. |
| A read misses a row during a save | The run is added before the table is withdrawn, and a reader looks in the opposite order. |
| A run in memory is recycled under a view, an image or a scan | Each takes its reference under the range's lock, and no run in a tree loses one that it did not gain. |
| A deferred waker is stranded | Neither a guest nor a worker stops being attentive without running them, under the same lock. |
| An uncommitted entry that has left the ring is sent blank | Appends and tails both fetch their stand-ins. |

**What we got wrong.** We read the reader's `Join` twice, and took its stay for a matter of latency. We also read the replay of old entries for the row sum,
and missed the directory's way through it. Both faults were found by running. A failure on an overloaded machine was worth a control run of the older build.

## The tests that were changed

Their differences were read, and ten of the rewritten mutants were hunted.

- `fast-leader-takes-any-term` and `fast-follower-ignores-previous-term` survived the scenarios that were said to catch them. We had found
  the same, and sharpened one mutant and one scenario. We read that, and did not hunt them again. The other eight are caught, two of them only by seeds.
- `TestALookUpThatFinishesLateLeavesNoTrace` now lets a read that began before a write return the earlier row. That is linearizable, and the next read must show the write.
- The model of `apply` now pays off a shortfall before a load, as the contract requires of any write. That corrects the model.
- `recover-at-once` takes its answers in either order, and still wants one success and one failure.
- `TestSeedsThatDoNotSettle` only expected failures. The two scenarios that replace it require recovery.
- No test asserts any more that a look-up passes over the other files of a run. That is only speed.

## What remains

- The ranges of one batch share an apply worker. One that waits for the disk beyond its look-ahead, as a load's scan or the index of holds can, delays the others' answers.
- The simulator sizes both the log's ring and the buffer pool by the seed modulo three, so it tries three of the nine combinations.
- It always rehearses a save before installing it. So only real processes install one as production does.
- `make full-size` does not make its followers install saves, or check that they do. Its laggard is the old leader, which holds no entries for a save.

**Not covered:** the Go client, the Redis port and gRPC, except as `larch chaos` uses them; backups; real power loss; disks that are really full; arm64;
`TestThousandsOfSplitsUnderLoadWithCrashes`; and any run of more than twelve minutes.
