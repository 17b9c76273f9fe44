# A full disk beside a dead link refused writes, though two nodes had space

**How it showed.** The link between two of three nodes was dead, so the third led. Then its disk filled. It passed its ranges to the other two, and each refused every write but deletes and the ends of holds.
And if every voter of a range had a dead link, a follower stayed behind for good.

**Found by.** An independent attack on [the fix for a dead link](one-dead-link.md).

**Cause.** Only forwarded commands were relayed. So the only majority that either end could reach included the full node.

**Fix.** Package `relay` lies beneath all that nodes say to each other. Once a detour has lasted for ten seconds, heartbeats, Raft's messages, term checks and snapshots take it too, each in its own lane. The two ends then count each other live.
They still say that they have a dead link, so leaderships stay away from them where that can be.

A detour must not let in a node that a connection's handshake would refuse, such as a recovered copy. So each ping shows its sender's address and past, which are checked as in the handshake, and the other messages are taken only from a run whose latest ping passed.

**Test.** `TestWritesAreTakenWhenOnlyAFullNodeReachesBothOthers`, `TestAFollowerCatchesUpThoughEveryVoterHasADeadLink`, `TestRaftsMessagesTakeNoDetourRoundAHandshake`.

**Cost.** Two more topics and a longer ping, in wire format 8. One look-up in a map for each message that a node sends. Across a dead link, the node between carries the replication of the two ends.

**Thought through, and dropped.** Letting the full node go on leading. It logs every write, so it would use up the reserve that is kept for sales and deletes.
