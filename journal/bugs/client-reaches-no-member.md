# A Go client that reached none of a range's replicas was refused its keys

**How it showed.** Among five nodes, a client could reach only the two that had no replica of a range. It was refused that range for as long as the cut lasted, though those nodes' Redis ports served it.

**Found by.** An independent attack on [the fix for a dead link](one-dead-link.md).

**Cause.** A node passed a copy on only to the leader that its own replica followed. One without a replica names no leader, so the client did not even ask.

**Fix.** A client that is redirected by a node without a replica, while a member has been silent for 1.5 s, asks that node to pass the copy on. The node gives it to its own router, with its token and timestamp.
That sends several copies for the client's one, which was why the bug had been left. But a router refuses a call only if all its copies were refused, so its answer is as true as one copy's.
The node's router waits for no leader on behalf of such a copy, so a range that is simply down is refused as promptly as before, and the client does the waiting.

**Test.** `TestAClientIsServedThoughItReachesNoMemberOfTheRange`.

**Cost.** Such a command takes three round trips or more. While a range is down, a client's try at another node makes up to four between nodes.
