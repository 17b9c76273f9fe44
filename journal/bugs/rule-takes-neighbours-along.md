# A rule for one store moved other stores into one region

**How it showed.** After `rule set store/7/ --home east --survive zone`, a range that began inside store 7 moved to three nodes of the east with stores 8 and 9, and was split only then. The east was lost in those 1.6 s, and their confirmed counts with it.

**Found by.** An independent review of regions and rules, on real processes.

**Cause.** A range had the placement of its first key. The move was planned before the survey that finds the cut, and the split then waited for the move.

**Fix.** `Set.Of` confines a range only if every key that it could hold is confined. A move for a rule also waits for the survey and its cuts, which spares the copy. A repair does not wait. [The design](../survival.md) has the options.

**Test.** `TestNoRangeIsConfinedUnlessEveryKeyThatItCouldHoldIs`, `TestEveryKeySurvivesWhatItsRulesSayAtAnyMoment`, and the mutant `range-is-placed-by-its-first-key`.
