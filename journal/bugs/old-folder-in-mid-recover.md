# A folder of format 8 was refused if its node had crashed during `larch recover`

**Found by.** [The work on opening format 8](../opening-format-8.md).

**How it showed.** The node asked to be started once more with the older build.

**Cause.** That build saves a reformed range, and only then hands the log to the new replica. This one could not take the second
step.

**Fix.** The conversion notes each such replica in the label, and every start hands over the logs that are still owed. A real
folder, from an older build that was made to exit at that step, kept the write at the end of its log.

**Test.** `TestAReplicaTakesOverTheLogThatRecoverWasHandingIt`.

**Not covered.** If the rest of that log has a split, the folder is still refused, and left as it is. The older build applied such
a split by a rule that is gone.
