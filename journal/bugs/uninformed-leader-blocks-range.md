# A rebooted node led ranges for which it could accept no token

**How it showed.** Five nodes had tokens, and the directory had lost its majority. One machine rebooted, and within 12 s it led ranges again. Those refused every token, through every node, though all their replicas were up.

**Found by.** An independent attack on [the fix for an old disk](old-disk-vouches.md), which caused it.

**Cause.** A leader is the second node for the calls that are forwarded to it. This one rightly vouched for nothing, but nothing moved its leaderships.

**Fix.** Its health says that it is `Uninformed`. So it hands its leaderships to members that are not, and is given none, like a node with a dead link.

**Test.** `TestANodeThatCannotVouchHandsOnItsLeaderships`.

**Cost.** A byte in each heartbeat, in wire format 8. If such a node wins an election, the range refuses tokens until it has handed that on.
