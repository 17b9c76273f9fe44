# `larch recover` behind a cut had every replica of a range erased when the cut healed

**How it showed.** One of four nodes was cut off for long enough to be replaced, and `recover` was run on its side. When the links came back, 15 of 21 ranges had no replica at all.

**Cause.** A reformed replica kept its id, which the other side had meanwhile removed. So each side's descriptor proved the other's replicas removed, and both obeyed.
It was one of nine bugs in a design that nobody had attacked. This page tells of the design that replaced it.

**Fix.** There is one remedy, in two steps. Every replica that was reached is *halted*, and the range is then *reformed* around the best of their logs.

- The survivor gets a new replica id and epoch, in a later *generation*. Replica ids only rise, so the old side can prove nothing of it, by any of the four ways in which a removal is learnt.
- The generation is the operator's clock in seconds, or one more than any that was seen. A second `recover`, from a node that never heard of the first, is then still the later.
- A halted replica is amnesiac, so it makes no majority with a node that returns. Halting discards nothing.
- A split in the survivor's log may never have been committed, so its child is born in the new generation: see [a crash in the middle](half-a-reform.md).
- A reformed directory takes all the records that its node has cached, under new versions, and skips the blocks of range ids that the lost majority may have given out.
- A replica that is removed by a later generation, and was not halted, is first written to `aside/` if there is room.

**Test.** The scenarios `recover-then-heal`, `recover-twice` and `recover-forces-split`, with the mutants `reform-keeps-replica-id` and `earlier-reform-wins`.

**Cost.** The wire format between nodes is raised to 7, since word of a removal now carries its proof. The admin service's `Recover` has new arguments, and refuses an older `larch`.
A reformed range's epoch and replica ids take nine bytes each in a message, and are too large for a JSON reader that has only doubles. `recover` may wait seven seconds before it plans.

**What no fix can do.** [A majority that runs on behind a cut](majority-behind-a-cut.md) cannot be told from one that is dead, and knows nothing of the reform. One side's later writes must go; they are the old side's.
The same holds of a majority that returns, for as long as it takes to hear from any node that knows of the reform. In three runs on loopback, with readers waiting at both nodes, it gave no stale answer.

**What is left.** A survivor that was an old copy can be told so by a node that returns. Its ranges that have no second member yet then wait for another `recover`, which loses nothing (`recover-from-old-copy`).

**Tried and failed.** Comparing epochs where a descriptor is learnt passes the reproduction. By reading, it leaves the other proofs of removal: a member's word, and a message or a snapshot for a later replica on the node.

**Found by.** An independent review.
