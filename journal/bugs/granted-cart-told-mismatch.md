# A reserve that was granted got `MISMATCH`

**How it showed.** A slow reserve was sent again by its router after another tab had gone on.

**Found by.** An independent review of retail work.

**Cause.** The record knew only its last two versions.

**Fix.** From format 10 the record has the token of its last reserve, and stores that one's answer when its version is passed. A caller's own repeat is still `MISMATCH`, since `OK` would say that those lines are held.

**Cost.** A token is stored for each change of a cart.

**Test.** `TestACopyOfAReserveGetsItsAnswerAfterAnotherTabHasGoneOn`.
