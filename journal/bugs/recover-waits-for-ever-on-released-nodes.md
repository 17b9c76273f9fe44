# A repeated `larch recover` waited for ever on nodes of the last release

**Found by.** An independent review of the operator's tools.

**How it showed.** After an interruption, the next run never stopped waiting for the missing nodes' silence.

**Cause.** It counted a frozen survivor's uptime, and those nodes report none.

**Fix.** Frozen nodes are left out of that count. [The run's own watch](recover-gives-up-live-node.md) had made it needless.

**Test.** `TestARunsOwnWatchIsEnoughAmongFrozenNodes`.
