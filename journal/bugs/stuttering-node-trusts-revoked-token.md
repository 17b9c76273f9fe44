# A node that was cut off and swapping stayed sure of its tokens

**How it showed.** A node stood still for 0.35 s in every 0.5 s. Half a minute after it was cut off, it accepted a token whose revocation had succeeded.

**Cause.** It stayed sure while any neighbour was `Live`. That is a hint, which each late tick prolongs so that a pause is not blamed on others.

**Fix.** Trust counts from when the node sent a heartbeat that a member echoed, and only once it has the version of the directory that the member had then.
So a neighbour that has the news cannot keep it sure without passing that on.

**Test.** `TestANodeThatStuttersAloneBecomesUnsureOfItsTokens`, `TestOnlyAMemberThatKnowsNoMoreKeepsANodeSure`, `TestPausesProlongNoEcho`.

**Cost.** A node that is cut off refuses tokens about a second sooner.

**Found by.** An independent review.
