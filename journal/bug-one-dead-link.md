# One dead link made two nodes refuse a third of the keys for good

**How it showed.** With the link between two of three nodes cut, each of the two refused the ranges that the other led. Both passed `/servingz`, and `larch status` listed nothing.

**Cause.** A node forwarded a command only straight to its range's leader.

**Fix.** Package `relay` lies beneath `forward`. A node that owes an answer for 200 ms, or that `liveness` has given up, is pinged both directly and through
a live neighbour. While only the detour answers, whole messages go that way, unread. The two ends keep their own `call.Client` and `call.Server`, so a write's token,
its age and the truth of "never sent" are as on a direct link. A node that is simply dead answers neither way, and is refused as before.
A node with a detour lists the problem `dead-link`, and `larch status` names both ends.

**Still open.** Raft's messages are not relayed. A follower that cannot reach its leader stays behind until the link is mended or the range is led elsewhere,
and the range has its majority meanwhile. And a Go client has no detour: it is refused the ranges of a leader that it cannot reach, since a node serves a stream only from
the ranges that it leads. Neither was attempted. `TestAFollowerCatchesUpAcrossADeadLink` and `TestAClientIsServedThoughItCannotReachTheLeader` are expected to fail.

**Test.** `TestEveryNodeServesEveryRangeAcrossADeadLink`, with links that are cut both ways and one way.

**Cost.** A new topic in wire format 7. A silent neighbour is sent five small messages a second. A relayed command crosses two links, and takes memory from the outbox of the node between.

**Tried and failed.** Nothing.
