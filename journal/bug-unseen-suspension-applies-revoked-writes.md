# A machine whose clocks had all stopped applied the writes of a revoked token

**How it showed.** A node stood still while `revoke` waited it out and succeeded. It was built so that none of its clocks showed that. On waking it read 20 writes under the revoked token before it heard the news, and all were applied, four times of four.

**Found by.** An independent review. It was then staged on real processes.

**Cause.** Only the node that was asked judged how long its tokens could be trusted, and [by its own two clocks](bug-suspended-machine-trusts-revoked-token.md).

**Fix.** A call carries the cluster time at which its node's trust ends, six seconds after that node was last assured, and the node that is to run it refuses it after that. Every copy has the same, so a retry gains nothing.
Cluster time is also a third clock, by which the sleeper is unsure as soon as it hears anyone. None of those writes is applied now.

**Test.** `TestACallRunsNowhereOnceItsTokenMayHaveBeenRevoked`, `TestASuspensionThatOnlyTheClustersTimeShowsEndsTrust`, `TestNeighboursMakeUpForALeapOfClusterTime`, `TestACallThatIsPassedOnHasItsNodesTrustAndNotItsClients`.

**Cost.** With tokens, about seven bytes for each forwarded call, and three readings of a clock for each call. After cluster time has leapt by five seconds, calls in hand are refused, and so are tokens until the node has heard from its neighbours again.

**Tried and failed.** Setting that time only in the router: an independent tester had writes applied through a stream, which passes calls on without one. Letting only the directory make a node sure after a leap. An independent tester showed that a node which returns while the directory is down makes the clock leap, and the running nodes then refused every token.

**Thought through, and dropped.** The third clock alone: commands in the socket are read before any other node is heard.

**Not covered.** [What the node can answer alone](bug-unseen-suspension-trusts-token.md).
