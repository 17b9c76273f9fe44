# The verbs believed a seed that was cut off or behind

**How it showed.** The first node of `--addr` was cut off from its peers, and a replacement was added. `larch status` left the new node out and called seven served ranges unavailable, an import failed, and `larch node remove` said to add a node first.
With no fault at all, `larch node drain` was refused in the same words just after `larch node activate`, 6 times in 8.

**Found by.** An independent review of the operator's tools, and an independent check of the promises.

**Cause.** Every verb but `recover` took the nodes and ranges from the first seed to answer.

**Fix.** Each node's summary says how far it has followed the directory. If one is further than the seed, the verb takes the nodes and ranges from that one.
The seed must hear that node, or be the more cut off of the two. And its list may not move a node that has just answered.

**Test.** `TestVerbsGoByTheMemberThatKnowsMost`. Both cases now pass on real processes.

**Cost.** One more call, while the directory is changing. The summary has a new field, which an older build leaves out.

**Tried and failed.** At first any node that was further would do. An independent attack started a staging copy at a dead node's address. The verbs went by that, though the cluster had shut it out,
and `larch node remove` took out a node that had not been drained.
