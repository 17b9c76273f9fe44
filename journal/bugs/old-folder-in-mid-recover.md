# A folder of format 8 was refused if its node had crashed during `larch recover`

**Found by.** [The work on opening format 8](../opening-format-8.md).

**How it showed.** The node asked to be started once more with the older build.

**Cause.** That build saves a reformed range, and only then hands the log to the new replica. This one could not take the second
step.

**Fix.** The conversion notes each such replica in the label, and every start hands over the logs that are still owed. A real
folder, from an older build that was made to exit at that step, kept the write at the end of its log.

**Test.** `TestAReplicaTakesOverTheLogThatRecoverWasHandingIt`.

**A split in the rest of that log** was refused at first, since the older build applied it in spite of its epoch, by a rule that had gone. Entries of format 8 name themselves, so that rule now holds for them alone.
The refusal had also missed a folder whose log had been handed over, but whose split had not been saved. `TestARecoveredRangeCarriesOutTheSplitsInTheLogThatItTakesOver` has real logs of that format, under descriptors that the test reforms.
