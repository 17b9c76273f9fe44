# A node that had lost its list of nodes stayed cut off in silence

**How it showed.** A node with no replica of the directory was restarted without `--join`, after a bit had gone bad in both files that list the nodes. It ran on, and heard nobody.

**Cause.** A node hears only peers that it knows, and this one had nobody to ask.

**Fix.** A member that has no seeds, and still knows no node ten seconds after its start, exits and asks for `--join`. Since [a later fix](recover-outruns-newcomer.md), a node that misses it mostly finds it before that.

**Test.** `TestANodeThatHasLostItsListOfNodesAsksForSeeds`, which therefore pauses the other node.

**Cost.** None.

**Tried and failed.** Nothing. Believing the peers that dial it was rejected: copies of their folders dial too.

**Found by.** An independent review.
