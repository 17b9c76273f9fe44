# Ranges wait when both survivors lose power during `larch recover`

**How it shows.** In seed 30002350 at `a124f0c3`, a recovery gives up n2. Both survivors then lose power as they apply its plan. A minute later, only the directory has a leader.
The ranges that the plan kept still list n2, and wait for its answer.

**Found by.** The new seeds before the release.

**Cause.** Traced in seed 71003485. The plan left a range one voter, which then lost its mark. That [must wait](../histories-alike.md#waits) for a second `larch recover`.
The emptied third node could not join meanwhile, and the simulator's operator declined a plan that warned of a loss. It now confirms if the missing folders are empty, and the wait ends.

**Test.** `known-issue-lone-survivor-waits-again` is expected to fail, and has the twin. `larch status` now names a command that ends this wait.
