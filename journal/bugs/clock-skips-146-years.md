# A merge had a range's clock skip 146 years, and a second such skip stopped its replicas

**How it showed.** In seed 94009238, a node stopped with "malformed encoding" as it read a row. All three replicas had stored that row, which had a hold and no time at which that was due.

**Found by.** [The last seeds](../last-seeds-and-mutants.md), in one of 9,740.

**Cause.** Until a machine has applied an entry, the origin of its clock is half the largest duration, so that no hold seems overdue. `Shared.ClockAt` then read minus 146 years.
A merge that inspected such a replica took its range to be that far behind. If the range had too many holds to leap, it [skipped](../time-across-merges.md) ahead by that much.
A second such skip overflowed the clock, and a hold's deadline was then negative. Only format 11 skips.

**Fix.** `ClockAt` is never less than the stored clock. That changes what a leader proposes, and not how an entry is applied.

**Test.** `TestAMachineThatHasAppliedNothingYetReadsItsStoredClock`, and the seed.

**Wrong guess.** That a page had been packed wrongly, since only the node that had got a snapshot failed. It was merely the first to read the row.

**The guard.** A leader now refuses a merge that would take a range's clock beyond 200 years, whether by a skip or by a leap. From format 12 the range itself refuses such a skip too,
before it stores anything: `TestASkipThatWouldOverflowTheClockIsRefused`.

**Not done.** 1b15e70e has the same reading, but makes no skips. We did not trace what it does there.
