# Two removed nodes kept each other sure of a revoked token

**How it showed.** Two of seven nodes were cut off together, and both were removed. `revoke` succeeded, and 15 s later they still answered the token with `OK`.

**Found by.** An independent review. It was then staged on real processes.

**Cause.** Any one member could keep a node sure, and these two did not know that they were members no longer. [`revoke` cannot wait for them](removed-node-keeps-revoked-token-alive.md).

**Fix.** The members that keep a node sure must, with it, be a majority of some range. Such a group cannot be removed in its absence, since that range's members cannot change without it. Any lesser group can serve nothing.

**Test.** `TestTwoNodesThatCanServeNothingBecomeUnsureOfTheirTokens`, `TestOnlyAMemberThatKnowsNoMoreKeepsANodeSure`.
`TestRunningNodesAcceptTokensWithoutTheDirectory` had required the opposite of the first, of two nodes that see just what these did. It now leaves two that hold a range's majority.

**Cost.** While the directory is down, a node that hears no range's majority refuses tokens, for `/metrics` and the console too. Certificates still work. A node that holds no range may look through the whole map four times a second.

**Not covered.** [Nodes that `larch recover` has given up](removed-majority-trusts-token.md).
