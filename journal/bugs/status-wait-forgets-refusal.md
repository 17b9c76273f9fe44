# `status --wait` reported a timeout in place of a refusal

**Found by** `TestSeedsOfDifferentClustersAreRefused`, once.

**How it showed.** After a minute of refusals by another cluster's node, the command said that the node had not answered in time.

**Cause**, by reading. gRPC can report the deadline of the last try just before the context does, so that error replaced the refusal.

**A first fix** let no later error replace a refusal. The same test then failed once more in the same way, so that did not cover what such a node answers.

**Fix.** Only the first try has the wait's deadline. Later ones are cancelled by its end, which the context then already shows.

**Test.** `TestAWaitThatRunsOutDoesNotCallItsNodeSilent`, whose context says late that it has ended.
