# After a recovery, a killed import undid sales

**Found by** an independent review of our fix for [late imports](late-import-cannot-finish.md). The last release had it too, but only if the directory survived.

**Cause.** One id, under a block's first key, stands for all its rows. A range split within a block in doubt, and the recovery lost the left half. The rerun found no id, and set the right half again.

**Fix.** A range in which a recovery may have lost writes refuses every load with an earlier deadline, and the import names those rows. An import that finds a new lineage without new ticks sends no block in doubt.

**Cost.** Those rows must be counted again.

**Tests.** `TestADeadlineOutlastsANewGenerationOfTicks` and `TestBlocksInDoubtAreNotSentAgainAfterARecovery`.
