# A `--survive zone` rule in the east barred the removal of a node in the west

**How it showed.** `node remove` refused a dead node that held nothing, for a majority that no range would have had.

**Found by.** An independent review of regions and rules, on real processes.

**Cause.** Once any rule had `--survive zone`, the first home of every rule got a pool of local copysets, whose nodes were then kept.

**Fix.** `Set.Placements` yields the placements that some key really has, and only those get a pool.

**Test.** `TestAChangeThatWouldEndASurvivalIsRefused`, and `TestNoRangeIsConfinedUnlessEveryKeyThatItCouldHoldIs` for the list.
