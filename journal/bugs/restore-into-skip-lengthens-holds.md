# A restore to a moment just before a merge left holds late

**Found by.** It was a known issue of [skipping clocks](../skipping-clocks.md).

**How it showed.** Before a merge, the range with the slower clock skips the difference, and first moves its deadlines by as much. A restore to a moment within those seconds had the moved deadlines and the old clock.
Those holds ended late by the difference.

**Cause.** The history recorded each moved deadline, but not the skip that was under way.

**Fix.** From format 12, a notice follows each step and says how far the skip has come. The restored range finishes it.

A hold must never end early, wherever the history is cut. So a step's notice counts only if every change before it is kept, and the notice of the end comes before the clock gains, and always counts.

**Considered.** The restore cannot move the deadlines back, since a deadline does not show whether it has been moved.

**Cost.** Up to 100 notices a second while a range skips.

**What is left.** Backups of format 11 are restored as before. If wall clocks disagree at the cut, the holds of the steps in doubt are still late.

**Test.** `TestARestoreIntoASkipLeavesEachHoldItsTime`. The simulator compares the skip of each restored range with the real one's.
