# With one replica, an old copy that is called moved serves its old counts (open)

**How it showed.** Keys read 100 after a confirmed 40. The copy had rightly waited, since a seed knew better, and a rolling restart then freed it.

**Found by.** An independent review of the fixes.

**Cause.** [A fix](bug-moved-node-stops-its-ranges.md) kept the operator's word in the label, while a seed's objection lived in memory.

**Fix.** The word now counts only for the process that was given `--moved`. That process still believes it if the one seed that it asks has restarted since it heard the original.
Asking every node is untried.

**Test.** `TestAMoveCoversNoLossButTheCopying`. The scenario `known-issue-old-copy-is-called-moved` is expected to fail.

**Cost.** A moved node that stops before it has served needs the flag again.
