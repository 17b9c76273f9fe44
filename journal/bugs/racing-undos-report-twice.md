# Two racing undos reported the same keys

**Found by** an independent review of imports. Two runs of one undo, at once, both reported the same keys as reversed. Each key was reversed once, so only the reports were wrong.

**Cause.** Both send an addition with the same id, which is what makes it apply once. Neither the answer nor the event said whose arrived first.

**Fix.** From format 10, the answer to a guarded addition says whether it is a repeat. A run's own addition is repeated too if its answer is lost, so each run
also enters itself in the import's record. One that has been the only run reports every key. Any other reports those for which it had the first answer.

**Cost.** If runs overlap and an answer is lost as well, both count that key as reversed earlier. Ranges of format 9 answer as they did, since answers can be replicated state.

**Tests.** `TestTheSlowerOfTwoUndosReportsNoKeyAsItsOwn`, `TestUndosThatBeginTogetherEachReportTheKeysThatTheyReversed` and `TestALoneUndoReportsAKeyWhoseAnswerItLost`.
