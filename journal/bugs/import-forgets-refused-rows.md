# Rows that an import had refused before it was killed were never reported

**How it showed.** An independent review killed an import after ten rows had been refused for their holds. Neither run named them, and the second succeeded.

**Cause.** Refused rows were printed only at the end of a run, and only 20 of them. The import's record moved past their blocks and kept nothing of them.

**Fix.** Each row is named as soon as it is refused. The record keeps them too, as stretches of neighbouring rows, in the same write that passes their block.
Every later run names them again and fails, even one that has nothing left to send. The record has room for 10,000 stretches, and counts the rest.

**Test.** `TestEveryRunNamesTheRowsThatAnEarlierOneDidNotSet` and `TestARecordOfVeryManyRefusalsFitsInAValue`.

**Cost.** The record can grow to about half a megabyte, and is written every 64 blocks. With `--json` the rows go to standard error, `earlier` no longer counts refused rows, and there are two more fields.

**Tried and failed.** Nothing.

**Found by.** An independent review.
