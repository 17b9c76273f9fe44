# A restore that was cancelled from elsewhere waited five minutes

**How it shows.** `larch restore` has told the nodes to freeze, and `larch recover --cancel` thaws them before it has seen them all frozen. The restore then says nothing until its limit of five minutes.
Nothing is restored, and the empty cluster serves. On real processes it was still waiting after 40 s in both of two runs, and succeeded without the cancellation.

**Found by.** An independent review of the operator's tools, once. A restore that another restore had overtaken was seen to hang too, which we have not tried to repeat.

**Cause.** `Run.freeze` waits until every node reports a new freeze. It takes a node that has been thawed for one that has yet to restart. `larch recover` shares that code.

**Fix.** A node that has taken the order gives no report until it has opened its folder again, in the last release too. So a report without a freeze, from the same address, ends the run with that reason.

**Test.** `TestARunEndsWhenItsNodesAreThawed`.
