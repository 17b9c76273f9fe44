# A recovered copy that the cluster had turned away served its old counts

**How it showed.** The scenario `fork-is-outrun` failed for 8 of 151 shifts of its random draws. The copy was in its original's place, and a client that tried that node first read 1 and not 11.
A real copy is told to exit, but only by a majority.

**Found by.** Another change, which had shifted the draws.

**Cause.** The copy is its ranges' only voter, and so [waits for its seeds](only-voter-trusts-its-mark.md). But it asked only for their versions, which were of an earlier generation, and so never ahead.

**Fix.** A seed of the same cluster has answered only if it welcomes the node.

**Test.** `fork-is-outrun` now asks the copy itself. The seeds are asked by package `node`, for which the simulator has a stand-in, so `TestARecoveredCopyThatIsTurnedAwayServesNothing` tries a real one.

**Cost.** A survivor that restarts while a lost node shuns it waits for that, as for one that is silent.

**What is left.** A copy whose `--join` names none of the cluster's nodes serves the clients that reach it.
