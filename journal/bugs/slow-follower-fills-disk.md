# A follower that could not keep up with an import filled its disk with log

**How it showed.** While [24 machines were loaded](../flat-cost.md#what-else-we-found), one node's log grew to 12.8 GB, against a budget of 2 GiB, and left 0.5 GB free. The node recovered by itself in four minutes.

**Found by.** That run. In the simulator, the log of a follower that applied too slowly grew at a steady rate for as long as writes came: to eight budgets in a minute.

**Cause.** A follower gets entries as fast as its disk syncs them, and cannot trim them until it has applied them. Two rules were meant to hold it back, and neither did.

- The limit on the apply queues counts only the 1 MiB of each range that is in memory. The rest waits in the log.
- A log of twice its budget turned away only the range that needed its very oldest segment. All the others went on, and so did that one after each flush.
  A node that had lately sent a snapshot, as all did in that load, even waited for five times its budget.

**Fix.** A replica *has a backlog* if committed entries wait in its log because its apply worker has all that it may have. Once such a follower keeps the log half as large again as its budget,
every follower of that node that has a backlog takes no more entries. `larch status` then shows `apply-behind`. The leader keeps the entries within its own budget, and beyond that sends a snapshot.
A follower goes on taking them while its range has no majority without it.

These are the largest sizes of the simulated follower's log, in budgets, with one seed. It applied from about two thirds to a twelfth as fast as the writes came.

| Who is turned away | 60 ms a write | 150 ms | 500 ms |
|---|--:|--:|--:|
| Before, after one minute and still growing | 4.1 | 8.0 | Not run |
| Every range that needs a segment over two budgets old, and has work queued; two minutes | 3.4 | 4.1 | 5.6 |
| The same, and also while its work is running | 3.6 | 3.3 | 4.0 |
| **Every range with a backlog; two minutes** | **1.6** | **1.6** | **1.7** |

**Wrong guess.** That it was enough to stop the ranges that pin the log. The others then took all that they had missed, and pinned it in their turn.

**Cost.** Each step of a replica compares two numbers. A follower that is held back has fewer entries, so its range has two copies of the latest writes, and not three.
If both followers are that far behind, the range's writes wait for seconds at a time. Without the exception for a needed follower, a simulated write took 7.8 s.
We did not repeat the load on 24 machines.

**Tests.** `TestAFollowerStopsTakingEntriesThatItCannotApply` and `TestAFollowerThatItsRangeNeedsTakesEntriesThatItCannotApply`.
