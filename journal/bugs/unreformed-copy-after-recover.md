# After `larch recover`, an older staging copy that was never reformed was admitted

**How it showed.** A staging cluster was made from copies of four folders of six, with no `recover`. Production later had some of its ranges recovered, and its directory. A staging node was then given production's
`--join` while its original was stopped. It was admitted, two times of two, and in one `larch verify` then failed on three ranges.
With two such nodes together, one or two keys of 20 took staging's values, two times of two.

**Found by.** An independent attack on the fix for [an older copy that had been reformed](recover-disarms-fork-check.md).

**Cause.** A node whose directory had been given up bore no [trace](staging-folder-rewrites-production.md), since it may rightly have seen moves that the survivor missed. But its logs still count in the ranges that were not reformed.

**Fix.** Such a move is a trace all the same, unless every range has been reformed, or the node is at the address on record. An id that the survivor never gave out is still none.
The node is answered, but teaches nothing. If it believes the answer it stands by, since it may really have been given up, and would serve old counts with others like it.

**Test.** `TestACopyThatWasNeverReformedIsStillKnownAfterTheClustersReform`.

**Cost.** While any range is unreformed, a node that was really given up stands by if it has seen a move that the survivor missed, and has itself moved or joined without the survivor's knowledge.
An independent attack saw one stand by with every range reformed too, when its `--join` did not name the survivor. It had not served before the fix either.
So may lost nodes that return together at new addresses, and record those before they are admitted. Empty the folder, or start it at its old address.

**Tried and failed.** By reading: letting it in when its ranges are not served without it would let in two copies whose originals are both stopped, which is the case that changed counts.
