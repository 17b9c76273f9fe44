# Repeats that gRPC's limit on calls held back were applied again

**How it showed.** 200 deliveries were each repeated at once, with no deadline, on one connection to a node that stood still for longer than the id window. The 72 that the library held back, for the node's limit of 128 calls,
went out on a new connection when the node woke, and counted twice.

**Found by.** An independent review of the clients.

**Cause.** A plain gRPC call does not say when it was made, and the node had asked its client to queue calls where it could not see them.

**Fix.** The node announces no limit, so calls wait in sockets, where [their age is known](two-pauses-count-twice.md). It refuses those beyond 1,024 on a connection. None of 2,000 such repeats counts twice now.

**Test.** `TestAConnectionHasFewCallsWithSmallHeaders`, which used to require the announcement.

**Cost.** A burst of over 1,024 calls on one connection, or of more than the node has memory for, gets `TRYAGAIN` where it used to queue in its client.

**Thought through, and dropped.** Dating new connections from before a pause: the library may turn to another node, and a queue can grow as old behind a range that is down.
