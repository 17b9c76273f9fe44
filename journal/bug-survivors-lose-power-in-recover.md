# Ranges wait when both survivors lose power during `larch recover`

**How it shows.** In seed 30002350 at `a124f0c3`, a recovery gives up n2. Both survivors then lose power as they apply its plan. A minute later, only the directory has a leader.
The ranges that the plan kept still list n2, and wait for its answer.

**Found by.** The new seeds before the release.

**Cause.** Traced only in part. A second `larch recover` proposes to give up n2 again, and the simulator's operator declines, since it confirms only plans that risk nothing.
We have not seen that confirming ends the wait, nor asked whether that plan warns of a loss that cannot happen.

**Test.** None yet. The seeds were of code that did not land, so it needs a scenario.
