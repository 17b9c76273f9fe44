# Two racing undos report the same keys (open)

**Found by** an independent review of imports. Two runs of one undo, at once, both reported the same keys as reversed. Each key is reversed once, so only the reports are wrong.

**Cause.** Both send an addition with the same id, which is what makes it apply once. Neither the answer nor the event says whose arrived first.

**Not fixed.** An answer could say that it is a repeat, which changes the protocol and still leaves a run unsure after its own retry. The later run could take the record and make the earlier one fail, which turns a harmless race into an error. Neither was built.

**Test.** `TestKnownIssueRacingUndosReportTheSameKey` is expected to fail.
