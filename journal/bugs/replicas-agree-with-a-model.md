# No test aimed at the moments at which a hold or an id changes

The bug is that of [the recount](held-recount.md). It survived 100,000 simulated seeds, because their times never fell on the boundary.

**Test.** `TestReplicasAgreeWithAModel`, which an independent review wrote, is now ours. Three replicas apply one log, and save, compact, restart and are read at moments of their own,
while time moves to within a nanosecond or a millisecond of each expiry and each end of a window. Without the fix 10 of 48 seeds failed, and 2 of the 16 that run by default.
`-model.seeds` and `-model.first` run more.

A quarter of the simulator's seeds now end with a quiet spell (`workload.Quiet`). New products get holds of mixed ttls, lie idle for more than two windows while a node may restart,
and are visited at and beside the ends of their ttls and windows. A customer cannot know the range's clock to the millisecond, so the visits are many, and fall anywhere in a tenth of a second.
Those spells [no longer meet the recount](held-recount.md), which now has a scenario.

**Cost.** About 30 s of processor time in the tests. A seed is about three simulated seconds longer, on average.

**Found by.** An independent review.
