# `recover` erased sound copies for one with a bad page

**How it showed.** After one bad bit that nothing had read, and a recovery, all eight ranges refused commands, and no sound copy was left.

**Found by.** An independent review of the fixes.

**Cause.** The plan chose the longest log, and nothing read that replica's files before the others were erased.

**Fix.** A node reads through each replica that it is to keep before it takes the plan. If one is damaged it refuses, so nothing is erased, and the operator recovers without that node.

**Test.** Scenario `recover-reads-what-it-keeps`.

**Cost.** The survivors stay frozen while they read, on one core each. That was not timed on large stores.

**Open.** Damage still costs a recovery the whole node. If each of two survivors has a bad page, in different ranges, `recover` is refused though every range has a sound copy.
`larch status` does not name damaged replicas. Neither has a test.
On real processes the sound copies now survive, but their ranges wait until the operator follows that advice. A plan that passes over the damaged replica is not built.
