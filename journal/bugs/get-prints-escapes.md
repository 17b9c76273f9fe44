# `larch get` let a value drive the terminal

**How it showed.** An independent review saw that a value's escape sequences reached the terminal. So did those of `export -`, and the controls that JSON does not escape.

**Cause.** They were printed as they were.

**Fix.** On a terminal, `get`, `export -` and all JSON spell control characters out. A pipe or a file still gets the exact bytes.

**Test.** `TestKeysAndValuesCannotDriveATerminal`.

**Cost.** None.

**Found by.** An independent review.
