# `larch recover` took back the keys of a child that was running where only the operator could not reach it

**How it showed.** The survivor had missed a split, and the child had moved to a node behind a firewall. The plan said that the child had no replica left, and gave its keys back to the parent as they were before the split.

**Found by.** An independent attack on the fixes of `larch recover`.

**Cause.** The plan [looked for a member that is running out of reach](recover-overrules-live-leader.md) in the range that it would reform, and not in the children that it would reclaim.

**Fix.** It looks in those too. If it finds one, it leaves the parent alone, and says which node to reach or to stop.

**Test.** `TestRecoveryPlans`.

**Cost.** The parent waits until then.

**Tried and failed.** Nothing.
