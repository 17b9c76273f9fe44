# Open: a Go client that reaches none of a range's replicas is refused its keys

**How it showed.** Among five nodes, a client could reach only the two that had no replica of a range. It was refused that range for as long as the cut lasted, though those nodes' Redis ports served it.

**Found by.** An independent attack on [the fix for a dead link](bug-one-dead-link.md).

**Cause.** A node passes a copy on only to the leader that its own replica follows. One without a replica names no leader.

**Why it is left.** Such a node would have to search for the leader, and so send several copies for the client's one. Its refusal would then no longer mean that nothing was applied,
which the client's retries rest on. That was not attempted. With three replicas it takes three dead links, and no answer is wrong.

**Test.** `TestAClientIsServedThoughItReachesNoMemberOfTheRange` is expected to fail.
