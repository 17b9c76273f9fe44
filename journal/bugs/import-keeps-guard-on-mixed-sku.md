# An import left a spreadsheet's guard on a code with letters

**Found by** an independent review of imports.

**How it showed.** `'00418` set `north/00418`, but `'00417-B` created `north/'00417-B`, without a word. The real key kept its old count.

**Cause.** An apostrophe was a guard only before digits alone or a formula, and nothing questioned one that remained.

**Fix.** No key begins with an apostrophe unless it is escaped, or `--exact-keys` is given. Before a code that begins with a digit and has no space, it is a guard.
Before anything else it has two readings, as in `'s-Hertogenbosch`, and the file is refused.

The name of an import's record ends with what its keys begin with, so this change would have hidden an earlier build's record, and a rerun would have undone sales.
The name is therefore still made from the guarded code. An unfinished import of such a file is refused until the build that began it has finished it, since its blocks are in another order.

**Tests.** `TestAGuardComesOffAMixedCodeAndTheRecordKeepsItsName` and `TestAKeyThatIsProbablyAnAccidentIsRefused`.

**Cost.** A key that really begins with an apostrophe needs `--exact-keys`.
