# After a cancelled load, `larch bench --reuse` counted missing rows as wrong answers

**How it showed.** In [a sitting at full size](../shortcuts.md#at-full-size) whose load had been cancelled, the ledger counted 2 to 3% of the answers as wrong.

**Found by.** That sitting.

**Cause.** A load deleted the ledger file as it began, and a missing file means that every row has been loaded. We cancelled a load of 10 million rows before half of it was done, and a run with no fault then had 30,188 wrong answers in 51,260.
After a whole load of 225 million rows, three runs with kills and shortcuts had none in 79 million.

**Fix.** Until a load succeeds, the file says so, and later runs refuse it.

**Test.** `TestALedgerIsRefusedUntilItsLoadHasFinished`.
