# A recovered copy is believed by nodes that are just back, and have not seen the original go further

**How it shows.** A staging cluster is made from one folder with `recover`, at another address, and is given production's `--join`. Its original is down, and the other two nodes have restarted since.
They are a majority. But the copy asks within two seconds of a restart, a standstill or a cut, and its counts replace theirs: in 13 runs of 13 on real processes. When it asked later, it was turned away.

**Found by.** An independent attack on [the longer doubt](copy-outruns-proof.md).

**Cause.** The proof takes a read, and a leader that is just back [answers none](given-up-pair-serves-at-once.md) for as long as the doubt lasts. The doubt does not stand still for a folder whose directory is of a later
generation (`mayYetProve`), since that may bring the news that the listeners were given up. A copy on which `recover` was run alone is always such a folder.

**Why it is open.** In the twin the two were given up and return together, and the other is the real survivor, which has moved. They have the same folders, and hear the same words. This wait is the only time at which they believe it:
afterwards they [take it for a copy](moved-survivor-ignored.md).

**Tried and failed.** The doubt stood still for any folder that has a node at another address (`mayBeGivenUp`, in place of `laterThanOurs`). That kept the copy out in 4 runs of 4.
But in the twin the two then shunned the survivor, and went on serving their old counts, in 4 runs of 4. Without the change they served none, in 4 runs of 4.

**What to do.** Make staging clusters with `larch export` and `larch import`, and give them a certificate authority of their own.

**Test.** The scenario `known-issue-fork-meets-seeds-just-back` is expected to fail. Its second story is the twin, which fails with that change.

**Closed** by [keeping two histories apart](../two-histories.md). A copy or a clone that is recovered at a new address gets another
cluster id. Scenario: `fork-meets-seeds-just-back`.
