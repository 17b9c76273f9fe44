# `larch recover` gave up a running node within three seconds

**Found by.** An independent review of the operator's tools.

**How it showed.** The command was interrupted and run again, or one copy started 3 s late. It gave up the node with the best log,
and lost 5 of 8 sales, or all 8.

**Cause.** Only running survivors vouched for the silence, so with none it counted as infinite. A node that answered that it was
restarting counted as absent.

**Fix.** A run gives a node up only after it has itself asked in vain for 30 s, with the same nodes answering throughout
(`recovery/watch.go`). It waits for a node that answers without a report, and fails if that lasts.

**Test.** `TestANodeThatIsRestartingOrLateIsNotGivenUp`, `TestARunWatchesForItselfBeforeItGivesANodeUp`.

**Cost.** Every run that gives a node up takes 30 s, a dry run too, however long that node has been dead.
