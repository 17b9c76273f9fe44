# A machine that woke with all its clocks stopped trusted its old tokens for five seconds

**How it showed.** Until it heard another node, it accepted a token that was revoked while it slept. That got `AUTH`, the map, the HTTP port, an admin's calls, and ranges that had their only replica there.
It also got the ranges that the sleeper still led, because the others could elect nobody meanwhile. An independent review staged that with a follower that had rebooted, and 10 writes of 10 were committed.

**Found by.** An independent review.

**Cause.** One node's word for a token was enough, and nothing in that node's state tells it from one that never slept. This page once said that a round trip would not help, since a suspension could come just after it.
That was wrong: a command that came before such a round trip was already running at the revocation.

**Fix.** A revocation succeeds only when all members but one have it, so any second member will do. A request names its token's record and epoch (`command.Credential`), and runs only when a second node has vouched that it knows no later epoch.
For a forwarded call that is the leader. For a read it is the voter that answers the term check. A write that came straight to its leader waits for a term check before it is proposed. What involves no other voter, such as `AUTH`, asks up to three neighbours in the same way.
No clock is involved, so [the end of trust in cluster time](unseen-suspension-applies-revoked-writes.md) is gone. None of the review's 10 writes is applied.

**Test.** `TestALeaderThatSleptThroughARevocationRunsNothingForTheToken`, `TestAForwardedCallIsVouchedForByItsLeader`, `TestNothingIsAnsweredOnOneNodesWordForAToken`, `TestASecondNodeVouchesForAuthAndIsAskedOfEachCommand`.

**Cost.** Nothing without tokens but a byte in each term check. With them, calls and term checks carry the token's name, in wire format 8. A write that comes straight to its leader, as the Go client's do, takes one more round trip, with no sync.
So do a login, an HTTP request, an operator's call, and any command on a range with one replica.
With a token, three nodes on three cores spent 70 µs on a command at 30,000 a second, and 68 before; at 2,000 a second, 585 and 502. That was one run of each.
A node that hears nobody refuses tokens at once, and not after five seconds.

**Thought through, and dropped.** Having followers refuse the append. The entry is by then in the leader's log, and if that is the only log that can win an election, it must be committed in the end.

**What is left.** Until it hears the news, and for five seconds at most, the sleeper still gives answers that hold no data. On a connection that was already open those are redirects, refusals and fixed texts.
`PING`, `ECHO`, `INFO` and gRPC's reflection were among them, and now wait for a second node too, which costs a caller with a token a round trip (`TestANodeAnswersNoPingOnItsOwnWordForAToken`). Two ways in which the second node could have forgotten the revocation were mended later: [an old disk](old-disk-vouches.md) and [a full one](full-disk-forgets-revocation.md).
