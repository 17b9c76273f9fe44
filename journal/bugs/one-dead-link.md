# One dead link made two nodes refuse a third of the keys for good

**How it showed.** With the link between two of three nodes cut, each of the two refused the ranges that the other led. Both passed `/servingz`, and `larch status` listed nothing.

**Cause.** A node forwarded a command only straight to its range's leader.

**Fix.** Package `relay` lies beneath `forward`. A node that owes an answer for 200 ms, or that `liveness` has given up, is pinged both directly and through
a live neighbour. While only the detour answers, whole messages go that way, unread. The two ends keep their own `call.Client` and `call.Server`, so a write's token,
its age and the truth of "never sent" are as on a direct link. A node that is simply dead answers neither way, and is refused as before.
A node with a detour lists the problem `dead-link`, and `larch status` names both ends.

At first Raft's messages were not relayed, so a follower still stayed behind a leader that it could not reach. A node with a detour to a silent neighbour now says so in its health (`DeadLink`).
It passes its ranges to voters without one, as a slow node does, and the rebalancer gives it no leaderships.

And a Go client was still refused the ranges of a leader that it could not reach. When a follower names a leader that has been silent to the client for 1.5 s, longer than
a dead one is named, the client sends that follower another copy with `Forward`. The follower passes it on once, over its own link, and does not retry. So the reply is still the fate of
one copy, and the write's age crosses each link as it would any other. The wish is one bit of the call's tag, which an older node gives back unread.

**What was left.** If every voter of a range had a dead link, or the only other voter was stalled or full, a follower still stayed behind. [Raft's messages are now relayed too](full-disk-beside-dead-link.md).
A client that reaches no member of the range was [mended later](client-reaches-no-member.md).

**Test.** `TestEveryNodeServesEveryRangeAcrossADeadLink`, with links that are cut both ways and one way; `TestAFollowerCatchesUpAcrossADeadLink`; `TestAClientIsServedThoughItCannotReachTheLeader`;
`TestACallIsPassedOnOnlyOnceAndOnlyIfItAsks`. The simulator's seeds cut both kinds of link, and leave some cut until every range has served.

**Cost.** A new topic and a bit of health in wire format 7. A silent neighbour is sent five small messages a second. A relayed command crosses two links, and takes memory from the outbox of the node between.
Among three nodes, one leads every range for as long as a link is dead. A client's command that is passed on takes three round trips.

**Tried and failed.** At first a node passed on only the ranges that had a silent follower. A drain then never ended if the node that was to take a replica lay beyond the link:
`TestADrainEndsThoughALeaderCannotReachTheNodeThatIsToTakeOver`.

And a client's probes did not count as questions. So a leader that fell silent just after an answer never seemed to owe one, and five clients of eight never asked
for forwarding. An independent attack found that; `TestALeaderThatFallsSilentJustAfterAnAnswerIsReachedThroughAFollower` holds it.

**Found by.** An independent review.
