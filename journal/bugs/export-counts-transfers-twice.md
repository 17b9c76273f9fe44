# An export counted transferred units twice

**Found by** an independent review that valued a shop's stock. Beside 200 transfers a second, three exports in a row were 46 to 78 units too high.

**Cause.** An export was a plain scan. Units that moved to a higher key while it ran were read in both places.

**Fix.** [An export is of one moment](../export-of-one-moment.md).

**Tests.** `TestAnExportHasNoHalfOfACartOrATransfer` and the others in `e2e/export_test.go`.
