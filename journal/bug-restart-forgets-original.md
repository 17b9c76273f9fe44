# A node that had restarted took a recovered copy for the survivor

**How it showed.** `larch recover` was run on a copy of a folder, and the cluster went on with the original. Any time later the other nodes were restarted, and the copy was started in the original's place, or asked one that had no majority.
The cluster's replicas were replaced by the copy's.

**Found by.** An independent attack on the fixes for [copies of folders](bug-staging-folder-rewrites-production.md). It was thought that no fix was possible.

**Cause.** [What a node had seen of the original](bug-recovered-copy-overrules-cluster.md) was kept in memory alone, because of the twin: every node was lost, and the operator went on from a backup. The two differ only in whether the original
went further before the reform or after it, and no message connects those.

**Fix.** A clock does, and a generation is already the time of day at which `recover` was run. A node saves how far it last heard each neighbour to have come, and when (`directory/sightings.go`). A later process counts that against a folder if it is dated after the reform.
A survivor that has all that its node ever wrote is believed whatever the clocks say.

**Test.** The scenario `fork-outlasts-restart`, whose last story is the twin, and the mutants `restart-forgets-the-original` and `backup-is-shunned`.

**Cost.** One small file, `sightings`, is written every 5 s while neighbours are writing. And one decision rests on wall clocks: if the survivor is a backup, and a lost node's clock was ahead of the operator's by more than the time from the loss to `recover`,
that node shuns the survivor until its folder is emptied. A majority of such nodes serve what they had, and tell the survivor to exit. Neither side is erased.

**What is left.** An original that was heard for less than 5 s after the reform: [at its address](bug-fork-at-own-address.md), and [without a majority](bug-fork-meets-lone-seed.md).
