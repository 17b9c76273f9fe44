# An import refused a description of several lines that had decimal commas

**Found by** an independent review of imports. `"Price 1,99 €⏎Sale 0,99 €"` was refused for stray quotes, though the last release imported it.

**Cause.** Each of the cell's commas was tried as a separator, and anything without letters passed for a count.

**Fix.** Two digits and a currency's sign are no count, if a digit precedes their comma.

**What failed.** We first took any comma within a number after a space for punctuation. A second review then had `KETTLE,"Classic 2,5⏎PAN 28,11",6` swallow a row.

**Limit.** So `"Weight: 1,5⏎Height: 2,5"` and `"10,12,14⏎16,18"` are still refused. Each reads as well as two rows with stray quotes.

**Test.** `TestDecimalCommasInACellOfSeveralLinesSeparateNothing`. `TestKnownIssueACellOfSeveralLinesWithDecimalCommasIsRefused` is expected to fail.
