# `larch recover` said that no replica was left of keys which a running node had

**How it showed.** A node missed two splits. The parent kept a later replica elsewhere, and the children lost all of theirs. The node came back with their keys, but `recover` created one child empty, and failed on the other.

**Found by.** An independent review of the operator's tools.

**Cause.** Only the best log of a range could take back keys. One that was behind was discarded by the reform, and one that had been removed was left out of the plan.

**Fix.** The keys of lost children are *carved* from such a replica as [pieces](recover-empties-kept-keys.md), and the rest of it is erased. That comes before any other remedy, since a parent that has a leader again would erase it all.
And a range that has no other replica is reformed around a removed one.

**Test.** `TestAReplicaThatWouldBeDiscardedIsBetterThanNone` and `TestAReplicaThatIsCarvedLeavesOnlyItsPieces`.

**Cost.** None.

**What is left.** A node that hears of its removal now keeps the replica until other nodes are seen to serve all its keys, or offer it a later state of them. If all those are lost afterwards, it is gone.
Up to the erasure, that history is the same as any move that ends well, and a move must free its space.

**Tried and failed.** Carving only removed replicas: the one that was behind became that only as the parent was reformed, and was erased before the second round.
