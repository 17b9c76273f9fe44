# An import refused a description of several lines that had decimal commas

**Found by** an independent review of imports. `"Price 1,99 €⏎Sale 0,99 €"` was refused for stray quotes, though the last release imported it.

**Cause.** Each of the cell's commas was tried as a separator, and anything without letters passed for a count.

**Fix.** Two digits and a currency's sign are no count, if a digit precedes their comma.

**What failed.** We first took any comma within a number after a space for punctuation. A second review then had `KETTLE,"Classic 2,5⏎PAN 28,11",6` swallow a row.

**Limit.** So `"Weight: 1,5⏎Height: 2,5"` and `"10,12,14⏎16,18"` are still refused. Each reads as well as two rows with stray quotes.

We looked again for a simple rule, and found none. `A,"Weight: 1,5⏎Height: 2,5",5` and `A,"Pan 2,5⏎PAN 28,11",6` differ only in their letters. To take both as valid CSV would
give the second's `A` a count of 6 in place of 5, and `--create` would not catch that, since no key is new.

**Test.** `TestDecimalCommasInACellOfSeveralLinesSeparateNothing`. `TestKnownIssueACellOfSeveralLinesWithDecimalCommasIsRefused` is expected to fail.
