# Two nodes that were cut off made the Go client give up on a new token

**How it showed.** Two nodes of five were cut off from the others, but not from clients. A token was then made. For as long as the cut lasted, a Go client with that token got
`ErrUnauthenticated` for ranges that had a majority and a leader among the other three. Older tokens worked, and so did the Redis port.

**Found by.** An independent review of the clients.

**Cause.** Two nodes that hear each other go by the tokens that they last heard of, so they called the new one wrong. The router took one node's word as final.
It also kept that node as its guess at the leader, so every later call went the same way.

**Fix.** The router passes over a node that denies a token, and asks another voter of the range. The call ends `Unauthenticated` once the voters that have not denied it are no majority, or none of them is in reach.
A denied copy was not applied, so this is as safe as any other retry. A node's own router still gives up at once: it has let the token in, so a denial can only be news of a revocation.
An independent attack found that the verbs took their first seed's word likewise. They now ask the other seeds.

**Test.** `TestANodeThatHasNotHeardOfATokenIsPassedOver`, which failed without the fix, and `TestABadTokenIsRefusedAtOnceAndCheaply`. For the verbs, `TestOneSeedsWordOnATokenIsNotFinal` failed too.
On five real nodes, 600 calls with a revoked token were each refused within 3 ms, also with one and two nodes dead.

**Cost.** A call with a revoked token is refused by two nodes of three, where one did. If the second has just stopped answering, the writes that were sent to it end `UNKNOWN` after 0.4 s, until the client avoids that node.
A verb with a bad token waits for a seed that is frozen.

**Mended later.** The nodes that were cut off still called the new token wrong, which tells a caller to give it up. A node that does not hear the directory's majority now answers `TRYAGAIN` to a token that it neither knows nor knows to be revoked.
A mistyped token gets the same meanwhile. The test is `TestANodeThatIsCutOffFromTheDirectoryCallsNoNewTokenWrong`.

**Why they cannot serve it.** To those nodes, a history in which the token was made behind the partition looks just like one in which a stranger has invented it. `token create` names them.
