# A third recovery ended a cart that had lost nothing

**How it showed.** A cart made a part sale after each of three recoveries. The third got `STALE`.

**Found by.** An independent review of the operator's commands, on real processes.

**Cause.** A doubt kept only its first and its latest label, so a sale under the second passed for a lost one.

**Fix.** From format 12, a doubt keeps each earlier label, with the time up to which its sales are the record's own. That is about 12 bytes for each recovery, on the carts that were open at it.

**Tests.** `TestACartThatLosesNothingOutlivesAnyNumberOfRecoveries`.

**Open.** A part sale that skips a version is still refused: [the nodes cannot tell](../forks-and-the-mend.md#what-stays) a skipped version from a lost one.
