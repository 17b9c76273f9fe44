# `larch recover` waited an hour for a paused node, with the cluster frozen

**Found by** an independent review of the operator's tools. `larch restore` gives the same order.

**Cause.** A node reads all its replicas before it saves the plan, so that order had been given an hour. Nothing told a long read from a node that stood still.

**Fix.** Meanwhile the command keeps making a quick call, which takes none of the node's locks. It fails, and names the node, once that has gone unanswered for 30 s.
A node whose disk hangs while its process answers is still given the hour.

**Test.** `TestALongOrderIsAwaitedOnlyWhileItsNodeAnswers`.
