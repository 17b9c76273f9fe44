# `larch node remove` outlasted its `--timeout`

**How it showed.** An independent review saw it go on for minutes.

**Cause.** The timeout began again at every look that found no obstacle that it could name, and one look could wait 30 s for each node that hung.

**Fix.** It counts from when a replica last left, and bounds each look too.

**Test.** `TestADrainThatMovesNothingEndsAtItsTimeout`.

**Cost.** If one replica takes longer than the timeout to move, the verb fails, and says to run it again. The node goes on draining.

**Found by.** An independent review.
