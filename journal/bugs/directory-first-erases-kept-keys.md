# `larch recover` had the replicas erased that its plan went on from

**How it showed.** A node was drained while it was down. Then all but it and one other were lost, and the plan kept keys that only it had. `recover` reformed the directory first.
The node heard from that of its removal, and erased those replicas, with no copy in `aside/`. The next round created their ranges empty, and they read 0.
It took `--range 1` first, a command that stood still for two seconds, or a restart of that node.

**Found by.** An independent review, on real nodes.

**Cause.** The directory has every replica erased that it knows to be removed, and the other remedies only raced it. [An earlier fix](recover-needs-two-runs.md) had given it a head start, since pieces need ids.

**Fix.** Carvings come first, then reforms, and the directory only once all of those have succeeded. A reformed replica is of a later generation, so nothing that the directory knows can prove it removed.
In such a run, `recover` draws the ids that pieces need at random, from 2^52 to 2^53, which the directory's own never reach.
And it refuses a `--range` that takes the directory but leaves out a remedy that goes on from a removed replica.

**Test.** `TestRecoverCarvesFirstAndReformsTheDirectoryLast`, `TestTheDirectoryWaitsForARemedyThatFailed` and `TestTheDirectoryIsNotRecoveredWithoutWhatItWouldHaveErased`.

**Cost.** The directory comes back later, and a remedy that keeps failing holds it up until `--range` leaves that out. If it is a removed replica's, its node must be mended or stopped. A few ranges may have ids of sixteen digits.

**What is left.** [`--range 1`, if the removal is only in the directory's log](directory-alone-erases-replica.md).

**Tried and failed.** By reading: to halt the replicas first, and spare a halted one. A halt ends after 30 s, or with a restart, and the replica would then be erased as before.
