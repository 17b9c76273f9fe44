# Open: what ioredis keeps while a full node with tokens turns it away can count twice

**How it shows.** As in [the case that is mended](bug-turned-away-holds-repeat.md), but over TLS. With a window of 10 s and a node that was full for 35, from 1 to 120 of 120 counts were too high in 3 runs of 3.

**Found by.** Its developer, while mending that.

**Cause.** The node closes the connection before its handshake, so it cannot know whom it keeps out.

**Thought through, and dropped.** Counting that as a lockout here too. A stranger could then fill the node for a moment in every 10 s, and have the first writes of every new connection refused.
Keeping a lockout for each address does not help behind a balancer. A fix needs spare places, in which a client shows its token before it is turned away. That has not been tried.

**Test.** `TestWhatALibraryKeptWhileANodeWithTokensWasFullIsAsOldAsThat`, which is expected to fail.
