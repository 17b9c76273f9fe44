# Two sound nodes wait beside two on old folders (open)

**Found by.** An independent review of [histories](../histories-checked.md).

**How it shows.** Two nodes of four come back on old folders. The sound two are most of a range's replicas, and serve nothing until an operator stops one of the others.

**Cause.** Each pair refuses the other, and neither outnumbers it. The sound pair would see just the same if it were two clones that had run
elsewhere, and the others were production. To serve would then give the clones' counts. No fix is known.

**Test.** The scenario `two-against-two`, expected to fail.
