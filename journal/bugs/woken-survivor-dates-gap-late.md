# A recovery from a leader that had slept applied a transfer twice, or lost a sale unsaid

**How it showed.** A leader's machine froze, a transfer or a sale was made, and two other machines were lost. The frozen one woke before the recovery. The transfer's repeat applied again, and the sale stayed half made.

**Found by.** An independent review of the operator's commands, on real processes.

**Cause.** On waking, the old leader logged an entry with the present time. The recovery took its gap and its floor from that entry, so both were later than the writes that were lost.

**Fix.** [Both come from the last entry that is known to be committed](../forks-and-the-mend.md).

**Tests.** `TestAfterAForkedRecoveryEveryCartIsWholeOrListed`, with the mutants `recovery-dates-gap-after-tail` and `recovery-takes-floor-from-tail`.
