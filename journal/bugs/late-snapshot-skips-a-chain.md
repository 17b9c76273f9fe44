# One late snapshot had a node copy the rest of a chain of splits

**How it shows.** A node that had missed 100 splits installed 36 snapshots, though the logs had every entry. No answer was wrong. With real ranges it would copy gigabytes.

**Found by.** `TestAChainOfSplitsIsReplayedWhateverTheOtherNodesDo`, once other changes had shifted its timing.

**Cause.** The node answers "missing" for every child that it has yet to make, and is offered a snapshot of each. It refuses those while an ancestor has the keys.
But an offer that came just after the child's split was taken. If that snapshot then beat the child's own entries, it skipped the child's split, and freed the keys of all the descendants.
No log could make those any more. So we had been wrong to allow for "one or two": one costs the rest of the chain.

**Fix.** An offer to a missing member says where the sender's log begins. A replica that has applied that far declines, unless it is stranded.
Waiting longer before the offer would only have moved the race. All five cases with whole logs now take no snapshot.

**Test.** Scenario `snapshot-offered-before-split`. Mutant `snapshot-taken-where-log-reaches`.
