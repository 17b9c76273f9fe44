# `larch recover --range` said that every range had a leader, during an outage

**How it showed.** With a majority down, `larch recover --range 999` printed that there was nothing to recover.

**Found by.** An independent review of the operator's tools.

**Cause.** It judged by the plan after that had been narrowed.

**Fix.** It says how many stuck ranges it has left out.

**Test.** `TestAPlanSaysThatStuckRangesWereLeftOut`.

**Cost.** None. **Tried and failed.** Nothing.
