# A small call kept its whole message in memory, uncounted

**How it showed.** With a token for one prefix, messages of 3 MB that each had one small, slow call took a node of 512 MiB to 2,000.

**Cause.** A call's strings lie in its message, but the message's claim ended when its calls went to the host. By reading, a stream that was closed also gave up the claims of
calls that were still out, and a short call could take over the memory of a long one from the pool of spares.

**Fix.** A message is counted until the last call in it has been answered. A stream reads its next message only when its account has taken the last one over, and
it keeps its claims after it is closed, for as long as calls are out. While those overdraw the pool, no new stream is let in. Long calls are not used again.

**Test.** `TestAMessageIsClaimedForAsLongAsACallLiesInIt`.

**Cost.** One small allocation for each message, and one for each request of more than two commands. A stream has fewer large writes under way on a node with little memory.

**Found by.** An independent review.
