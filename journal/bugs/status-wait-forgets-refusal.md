# `status --wait` reported a timeout in place of a refusal

**Found by** `TestSeedsOfDifferentClustersAreRefused`, once.

**How it showed.** After a minute of refusals by another cluster's node, the command said that the node had not answered in time.

**Cause**, by reading. gRPC can report the deadline of the last try just before the context does, so that error replaced the refusal.

**Fix.** No later error replaces a refusal.

**Test.** The same test, which meets the race only by chance.

**Cost.** If a node refuses and then dies, the command still reports the refusal.
