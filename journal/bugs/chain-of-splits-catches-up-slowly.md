# A node that missed a chain of splits gets the children one at a time

**How it shows.** One node of three was down while a range split again and again at its right end, as it does for ascending keys. The node returned from a reboot, 3 s after another had rebooted.
With every node up, 70 to 90 of 200 children still refused reads and writes after 100 s. When it returned as another node died, 1,000 children took over 100 s.
The same splits in no order took 1 to 10 s. It ends by itself, and no answer is wrong.

**Found by.** An independent review of the core.

**Cause.** The node's replica of the first range still covers all the later keys, so it refuses each descendant's snapshot as overlapping. It gets the next child only once this one has a leader and has sent it the split.
The children cannot have leaders without it, so each generation waits for an election of its own.

**Tried and failed.** We had a replica without a leader send a snapshot to any member whose recovery request showed that it had applied less. That narrows the first range, and frees the keys of all its descendants.
The test's wait fell from 11 s to 0.1 s. But a request does not say whether a split was missed. After a plain power cut under load, with no split at all, six ranges had six whole states replaced for want of a few entries.
With large ranges that would lengthen a far commoner outage. Three scenarios failed too, since replicas that were waiting to recover had their states replaced.

**Not tried.** Offering the parent's snapshot only when many descendants' have been refused. Every descendant would then be copied whole, where a split costs one entry.

**What to do.** Wait. After a node has been away, reboot nothing until `larch status --wait` succeeds.

**Test.** `TestANodeThatMissedAChainOfSplitsIsSoonOfUseToEveryChild`, which is expected to fail.

**Closed.** A replica without a leader now [fetches committed entries from any member](../missed-splits.md). The test passes.
