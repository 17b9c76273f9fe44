# The command line read a number with a leading zero as octal

**How it showed.** `larch stock set k 0100` stored 64 and succeeded, `stock add k 012` added 10, and a reservation of `010` held 8. `larch import` stores 100 for the same text.

**Found by.** An independent review of the operator's tools.

**Cause.** The library that parses the flags reads integers as Go's source does.

**Fix.** Every integer among the arguments, flags and variables is decimal. Nothing else in the program parses one by its prefix, but for `--tune`, which is for tests.

**Test.** `TestNumbersAreDecimal`, which failed before.

**Cost.** `0x10` and `1_000` are refused. **Tried and failed.** Nothing.
