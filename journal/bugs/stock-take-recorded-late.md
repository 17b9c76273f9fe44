# A stock-take that ended before its first row was dropped, or advised undoing sales

**How it showed.** `larch import --again` was killed while it split ranges, or was refused by full disks. Resumed without the flag, as it and the documents advise, it found the record of the import before, set nothing and succeeded.
And one that was suspended while it split, and finished from another terminal, woke to advise the same command, which put a count of 40 back to 100.

**Found by.** An independent review of the operator's tools, in an attack on [an earlier fix](import-advises-another-stock-take.md).

**Cause.** The record was first saved after the splits, which can take many seconds. And a save that was surely refused counted as a beginning.

**Fix.** A run saves the record before it does anything else. If every attempt at that is refused, it advises the same command.

**Test.** `TestAStockTakeThatEndsBeforeItsFirstRowGoesOn`, which failed before. The review's cases pass, and only those cover the full disks.

**Cost.** One more write for each import. A writer's `--ranges` is refused even if the file was imported before.

**Tried and failed.** At first a writer's `--again --ranges 4` saved the record, and was then forbidden to split. An independent attack showed that the next plain import finished that stock-take, and undid sales.
The right to split is now checked first: `TestAStockTakeThatIsForbiddenLeavesNothingToFinish`.
