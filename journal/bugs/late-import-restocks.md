# An import that was resumed or woken late undid sales, or left rows unset and succeeded

**How it showed.** An independent review killed an import, sold out or deleted some of its rows, and ran it again after the id window. They came back. Over keys that all had stock,
the second run left 129,024 rows unset and exited with 0. A run that was suspended, and woke after another had finished, set its blocks again.

**Cause.** A block's dedup record was forgotten after the id window, like any other. The importer then guessed, by its wall clock, and set only keys with nothing on hand.

**Fix.** A load may carry a deadline in cluster time. The range keeps its record for as much of its own clock as the deadline is away, and refuses the load once the deadline has passed.
The log's cluster time advances at least as fast as the range's clock, so every copy either finds the record or is refused, and no machine's clock need be right.

The import's record has the deadline, 30 days from the start of a run. A later run first takes the record over, then settles the blocks in doubt under their old deadline, and only then
sets a new one. So every copy of a block has the same deadline. If the cluster refuses a block as too late, each of its rows is named and the run fails. The guessing is gone.

A range that remembers nothing but such loads asks for the time once an hour, and not twice a window.

**Test.** `TestALoadWithADeadlineAppliesOnceHoweverLateItComes`, with the mutants `load-forgotten-before-deadline` and `load-applies-after-deadline`; `TestARangeThatRemembersOnlyLoadsStaysIdle`;
`TestAnImportThatIsResumedTooLateNamesEveryRowInDoubt`; and `TestKilledImportKeepsSales`, which used to accept a row that was left alone, and now sells out, deletes, and wakes the first run.
The model test and the simulator send loads with deadlines too.

**Cost.** One dedup record for each block of 1,024 rows, for 30 days. A load has a new condition, `IfInTime`, and the import's record has other fields. The nodes' wire format is now 7.
The client's stream is as it was, since an older node refuses that condition.
A run retries a block for a minute even where the id window is short.

**Tried and failed.** The review tried keeping every load's record for 60 days. That kept each loaded range writing entries, so that simulated clusters never settled, and it refused nothing that came later still.

**Found by.** An independent review.
