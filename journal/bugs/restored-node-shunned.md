# A node that had been restored from its own backup was shunned, and `larch recover` refused to act

**How it showed.** One node of five was paused. Another was restored from its backup, caught up, and was restarted. The other three were lost, and the first resumed.
It did not hear the restored node, `recover` refused, and the logs blamed that node. To stop it, as they advised, lost acknowledged writes.

**Found by.** An independent attack on [the fix by stays](copy-in-originals-place.md) and [the check in `recover`](recover-goes-on-from-copy.md), which caused it.

**Cause.** A listener refused a stay that it lacked, with no majority, if it had seen the node go further than that folder. But a restored node has left the same behind, and a listener that was away lacks its new stay.

**Fix.** That rule is gone. A stay keeps a node out for more than six seconds only on proof from the directory.
Two were too few, as an independent attack showed: a leader that is just back from a cut waits that long for news before it answers, and a copy was believed meanwhile.

**Test.** `TestANodeThatWasCutOffHearsOneThatWasRestoredMeanwhile`, and a case of `TestACopyIsNotHeardAtItsOriginalsAddress`.

**Cost.** [A copy that arrives while the directory has no majority](copies-come-home.md) is believed again, and `recover` may go on from it. On real processes a stock of 49 then became 1,050.

**Tried and failed.** By reading: to keep the rule for a listener that has not stood still would leave the bug for one that was cut off.
