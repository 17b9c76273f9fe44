# An import refused a description of several lines that had decimal commas

**Found by** an independent review of imports. `"Price 1,99 €⏎Sale 0,99 €"` was refused for stray quotes, though the last release imported it.

**Cause.** Each of the cell's commas was tried as a separator, and anything without letters passed for a count.

**Fix.** A price or a percentage is no count. A comma within a number that follows a space, a bracket or a currency's sign is punctuation, unless one of the row's own separators follows such a number.

**Limit.** `"10,12,14⏎16,18"` is still refused. It reads as well as two rows, the second with the key 16.

**Test.** `TestDecimalCommasInACellOfSeveralLinesSeparateNothing`.
