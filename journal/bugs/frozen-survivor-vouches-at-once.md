# With the survivors frozen, `recover` gave up a node that was only restarting

**How it showed.** Two operators ran `larch recover` at once. On 1 seed of 30 the second won, with a plan that gave up a survivor.

**Found by.** An independent review of [a changed test](../changed-tests.md), which took it for harmless: the run said whom it gave up, and lost nothing.
But that survivor may have the best log, and with `--yes` nobody reads the list.

**Cause.** A node is given up only after 30 s of silence, by the word of every survivor that runs. Frozen survivors were left out, so when all were frozen there was no wait at all.
And each survivor restarts as it freezes, so just then some do not answer. A run that was interrupted and repeated at once could meet the same.

**Fix.** A frozen node vouches for no longer than it has been frozen, as a running one does for no longer than it has run. The price is that a repeated run may wait for up to 30 s more.
A shorter wait would have been a second constant, and a guess at how long a large node takes to open its folder.

**Test.** The scenario `recover-awaits-restarting-survivor`, and the mutant `frozen-node-vouches-at-once`.
