# A stock-take that had been taken over advised a command that undid sales

**How it showed.** `larch import --again` hung, and the operator finished it from another terminal. The first run woke, failed, and said to run the same command again. That began afresh, and a count of 40 went back to 100.

**Found by.** An independent review of the operator's tools.

**Cause.** The advice assumed that only this run could have finished the import.

**Fix.** Once the cluster may have a record of a stock-take, a run that fails for any reason advises leaving out `--again`. That goes on if the import is unfinished, and otherwise does nothing.

**Test.** `TestAStockTakeThatWasTakenOverDoesNotAdviseAnother`, which failed before.

**Cost.** None. `--again` after a finished import is still a new stock-take, as it is meant to be. **Tried and failed.** Nothing.
