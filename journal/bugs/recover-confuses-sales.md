# After a recovery, a key dropped a cart's sale or made it twice

**Found by.** An independent review of [the fix for lost part sales](recover-loses-part-of-a-sale.md).

**How it showed.**

- A cart sold a part, grew and sold again. A key that had lost the last two steps was mended to sell 1 of 10.
- A record lost a change and a part sale. Their repeats sold a sound key twice. So did a cart or an adjustment whose whole record was lost.
- A key lost a part sale, and took the cart's next write before the audit. The sale was then never found.

**Cause.** A line knew a sale only by its time. A repeat gets a new time, and a later write hides a missing one. The first fix guessed from quantities,
but a write expects more than the line holds whichever side has lost writes.

**Fix.** A key lists each sale of a cart for the id window: its time, the caller's version, the reserve that it came from, and what it left. A recovery leaves a *gap* in each
range that it founds. A record there tells its lines since when it may lack sales, and they take out of its writes what they have sold since.
A recovered key goes by its list, and not by its line's time. A gap ends when its range forgets an id that was stored after it, so a name that is used again is never taken for a repeat.
The audit also finds a lost part sale while its cart is busy with another step. A mend no longer records an unknown cart as released, which refused the repeats that would complete it.

**What a review of this fix found.**

- A new reserve asked only the lines that grew by the record's count, so a sold-out key was granted. A record in doubt now asks every line (`TestARecordThatMayHaveLostASaleAsksEveryLineForAReserve`).
- A change asked each line for enough for either outcome, by the record's outdated count. So a cart could not shrink if stock was short. Worse, a refused change left a line
  with what a lost sale had taken, which passed for a lost reserve, and the commit sold that again. A record in doubt now says what the change wants. The line grows no further than that,
  and remembers what it held until the change is decided. `TestARefusedChangeLeavesTheLinesAsARecoveryLeftThem` tries every history of up to four commands; see also `TestACartCanShrinkToWhatALostSaleLeft`.
  Ignoring what a line holds would need no such memory, but would drop the sales of a reserve that was granted and then lost.
  At first a line heard nothing of a grant, and took one that a second recovery had lost for a refusal. So a change in doubt now costs a second write to each line (`TestAGrantThatASecondRecoveryLosesIsNotTakenForARefusal`).
- A sale under a lost reserve capped only commits, so any other write brought its units back. It now caps all but a new change.
- A cart that was run again with another ttl was a conflict. A key now knows a reserve by its version and lines.
  We first left out the keys, so that other keys passed for a rerun (`TestAReserveOfOtherKeysIsNotTakenForALostCartsRerun`).
- A retry of a lost sale got `NOHOLD`, which was recorded, and barred running the cart again. That retry and a sale that has overtaken its reserve are the same request to the same state,
  so both are recorded, and the refusal is lifted once a line replies that it has made a sale which the record lacks.
  Recording neither would have let refused sales through after a recovery that lost nothing. `TestALostCartCanBeRunAgainAfterARetryOrWithAnotherTTL` has both.
  A part sale in doubt asks every line too, or it would miss a commit that only another key has (`TestALostCommitCanBeRepeatedAfterThePartSaleOfAnotherKey`).
  If no range has the sale, nothing tells the two apart, and the caller needs a higher version. d5ea168d took the repeat. `TestKnownIssueTheRetryOfASaleThatEveryRangeHasLostBarsItsRepeat` is expected to fail.
- A full list left repeats out, so the audit called them lost. A repeat now takes its original's place (`TestAFullListKnowsTheTimesOfRepeats`).
- [A restore dropped the gaps](restore-forgets-recovery-gaps.md).

**Rejected.** A running total for each line drops a new sale that follows a lost one, and restarts when a line is sold out. Comparing versions in every cluster would
drop the sale of a reused name, which a key may remember a little longer than the record's range. Having the audit teach the record comes too late for a caller that is already retrying.

**Tests.** `TestARecoveryNeitherLosesNorDoublesASale` sets the record and a key back to each pair of moments, in every history of up to four commands.
Also `TestACallerNeedNotRepeatWhatItsRecordHasLost`, `TestANameThatIsUsedAgainAfterARecoveryIsNoRepeat`, and scenario `recover-sells-once`.
On five real nodes, 12,773 carts and adjustments ran while a survivor lagged, and all were run again after the recovery. Every count was right.

**Cost.** It takes format 10. Each sold line costs one more look-up, and about 30 bytes in its write and for the id window. For an adjustment, or a cart that is named after a hold,
that is one more id a line. A record that has sold is 10 bytes longer.
No cost in CPU showed under `larch bench --local --carts --keys 200000 --rate 60000 --duration 15s`, in turns on 32 AMD EPYC cores: 110, 130 and 133 µs a command before, and 129, 120 and 127 after.
That catalogue fits in memory, and its carts have plain names.

**Limits.** A key lists a name's last 64 sales, and counts any earlier one as made. A new sale with the version and the lines of a lost one is its repeat.
