# `ms_left` could promise more than a hold had

**How it showed.** `STOCK.HOLDS` took the range's clock to have stood still from an entry's stamp until it was applied, so it overstated by that wait.

**Found by.** An independent review.

**Fix.** The replica tells the state machine when the last entry was stamped, and `ms_left` counts from there (`apply.Machine.Backdate`). It leaves out the hold's margin.

**Test.** The last story of scenario `late-hold`, `TestMillisLeftAllowsForTheLastEntrysWait` and `TestTheStateIsToldWhenItsLastEntryWasStamped`.

**Cost.** A hold whose own entry waited shows too little, until the next entry has postponed it.

**Tried and failed.** Taking the last entry's margin off. That missed the wait of a follower which was then elected, and [the time that is regained](hiccups-add-up-in-holds.md).
