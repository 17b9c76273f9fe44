# Open: removed nodes that were a range's majority go on accepting a revoked token

**How it shows.** Two nodes that hold a range's majority are cut off. The operator gives them up with `larch recover`, removes them, and revokes a token, which succeeds. They go on accepting it, for their old copy of that range
and for their own metrics and console. The members refuse whatever comes through them. The same can happen if a range moved away from them so shortly before the cut that their map does not show it.

**Found by.** Its developer, while mending [the case without `recover`](bug-removed-nodes-trust-each-other.md).

**Why it is open.** They see just what they would if all the others were down, and must then serve their range. To the others they look just like two machines that were thrown away, for which `revoke` cannot wait for ever.
The only way out is for every node to refuse all tokens whenever the directory has been down for five seconds, so that the loss of two machines would stop the whole shop. It is the same mistake of the operator's that
[loses their writes](bug-majority-behind-a-cut.md).

**Test.** `TestTwoRemovedNodesThatWereAMajorityBecomeUnsure`, which is expected to fail.
