# A removed node kept a cut-off member sure of a revoked token

**How it showed.** Two nodes were cut off together, and `revoke` failed. The operator removed one, as advised, and it succeeded. The other went on accepting the token.

**Cause.** `revoke` did not count removed nodes, though a member stayed sure of its tokens by hearing one.

**Fix.** A node that is known to be removed keeps nobody sure. `revoke` asks removed nodes too, and fails if a silent member may not have heard of a
silent node's removal. Nodes remember the latest version of the directory that each neighbour has shown, which is the evidence that it has.

Two removed nodes that are cut off from everyone look exactly like two that were thrown away, so to wait for them would make `revoke` fail for ever in any
cluster that has replaced two machines. They hold no range, and now the members refuse every client's command that a removed node forwards. They also [become unsure by themselves](removed-nodes-trust-each-other.md).

**Test.** `TestARevocationSucceedsOnlyWhenNoNodeCanAcceptTheToken`, `TestOnlyAMemberThatKnowsNoMoreKeepsANodeSure`, `TestCallsThroughARemovedNodeAreRefused`.

**Cost.** Once a removed node has been stopped, every `revoke` takes 10 s to return; it takes effect as soon as before. With a member down as well, it fails if all that
heard that member since the removal have restarted. A removed node that is left running is not ready, and answers `TRYAGAIN`, where it used to serve.

**Found by.** An independent review.
