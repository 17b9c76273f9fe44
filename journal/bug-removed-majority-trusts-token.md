# Removed nodes that were a range's majority go on accepting a revoked token

**How it shows.** Two nodes that hold a range's majority are cut off. The operator gives them up with `larch recover`, removes them, and revokes a token, which succeeds. They go on accepting it, for their old copy of that range
and for their own metrics and console. The members refuse whatever comes through them. The same can happen if a range moved away from them so shortly before the cut that their map does not show it.

**Found by.** Mending [the case without `recover`](bug-removed-nodes-trust-each-other.md).

**Why it is open.** No fix is possible, on either side. The two see just what they would if all the others were down, and must then serve their range, with the tokens that they know. They [vouch](bug-unseen-suspension-trusts-token.md) for each other as they would then.
To the others they look just like two machines that were thrown away. If `revoke` waited for those it would never succeed again, unless an operator swore that they were down, which is what the confirmation of `larch recover` already is.

**Thought through, and dropped.** Having every node refuse all tokens once the directory has been down for some time. The loss of two machines would then stop the whole shop. Nor would it be enough, since the two may be the directory's old majority too, and so a whole cluster to themselves.
It is the same mistake of the operator's that [loses their writes](bug-majority-behind-a-cut.md).

**Test.** `TestTwoRemovedNodesThatWereAMajorityBecomeUnsure`, which is expected to fail.

**Closed as [an assumption](../docs/recovery.md#what-larch-assumes-of-you)**, since [no design can mend it](two-histories.md).
`larch recover` asks for the word that they are off. The test stays, to show what happens otherwise.
