# A copy on which `larch recover` had been run overruled nodes that had gone on with its original

**How it showed.** In two ways. The copy was recovered at its original's address, on a network of its own, and later started in the original's place. Or it was recovered elsewhere, and first asked a node that had lost its majority.
Either way the cluster's replicas were replaced by the copy's.

**Found by.** An independent attack on the fixes for [copies of folders](staging-folder-rewrites-production.md).

**Cause.** A copy was checked only when it moved, and only a majority could prove anything against it.

**Fix.** A folder records where each of its last 16 incarnations ended, in syncs of its log (`fence.History`), and heartbeats say how far the present one has come. A node that has a reformed replica shows that
history whenever it connects, asks a seed or answers as one. It is refused if the reform is news and the history lacks something that the listener has seen that node do (`Directory.vetPast`).
A majority writes that in the directory, and tells the copy to exit.

What was seen is kept **in memory only**, because of the twin: an operator has lost everything but a backup, and recovers from that. The nodes that return have seen more than the backup has, and must give way all the same.
But they have been down. A process that remembers was running at the time of the reform, or has heard the original since, and in neither case should `recover` have been run.

**Test.** The scenario `fork-is-outrun`, with the mutants `outrun-folder-is-heard` and `outrun-folder-is-forgotten`, and `TestARecoveredCopyInItsOriginalsPlaceIsTurnedAway`. The twin is `recover-from-old-copy`.
The simulator used to let a node ask its seeds across a cut, and no longer does.

**Cost.** A few bytes in each heartbeat. If the survivor was a backup, a node that was given up but only cut off or paused stays apart until it is restarted, or hears of the reform from another; and a majority of such nodes wins.

**What is left.** Listeners that remember nothing: [at the original's address](fork-at-own-address.md), and [without a majority](fork-meets-lone-seed.md).

**Tried and failed.** Keeping what was seen on disk without its date, by reading: in the twin the nodes that return would shun the survivor for good, and serve their old counts beside it.
