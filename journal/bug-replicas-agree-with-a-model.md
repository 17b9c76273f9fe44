# No test aimed at the moments at which a hold or an id changes

The bug is that of [the recount](bug-held-recount.md). It survived 100,000 simulated seeds, because their times never fell on the boundary.

**Test.** `TestReplicasAgreeWithAModel`, which an independent review wrote, is now ours. Three replicas apply one log, and save, compact, restart and are read at moments of their own,
while time moves to within a nanosecond or a millisecond of each expiry and each end of a window. Without the fix 10 of 48 seeds failed, and 2 of the 16 that run by default.
`-model.seeds` and `-model.first` run more.

**Cost.** About 30 s of processor time in the tests.
