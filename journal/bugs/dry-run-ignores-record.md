# A dry run used only part of the import's record

**Found by** an independent review of imports. After a killed import and a sale, `--dry-run` foretold that the sold key would be set back, which the real run rightly did not do. After an import that had refused a row, it exited 3, which means that every row is in.

**Cause.** It read only how many blocks were done, and neither the blocks in doubt nor the recorded problems.

**Fix.** It recalls earlier runs with the import's own code. Rows in doubt are counted as unsettled, since only sending them tells whether they arrived.

**Cost.** It foretells nothing of those rows, nor whether their deadline has passed.

**Test.** `TestADryRunGoesByTheWholeRecord`.
