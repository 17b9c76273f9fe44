# What ioredis kept while a full node with tokens turned it away counted twice

**How it showed.** As in [the case without tokens](turned-away-holds-repeat.md), but over TLS. With a window of 10 s and a node that was full for 35, from 1 to 120 of 120 counts were too high in 5 runs of 5.

**Found by.** Mending that.

**Cause.** The node closes the connection before its handshake, so it cannot know whom it keeps out. It noted no refusal, lest a stranger cause a lockout.

**Fix.** Every connection that is turned away counts as a refused handshake. That gives a stranger no new power: one who can fill the node can keep it full, and then no new client is served at all.

**Test.** `TestWhatALibraryKeptWhileANodeWithTokensWasFullIsAsOldAsThat`, which fails without it. On real processes no count was too high in 3 runs, and the repeats were refused.

**Cost.** Availability, as on a node without tokens. If it has turned anyone away in every 10 s for an id window, new connections have their first writes refused until 10 s after that ends.
A stranger can bring that about by filling the node for a moment each time. Connections that were already in use are not touched.

**Thought through, and dropped.** Spare places, in which a client shows its token before it is turned away. They are bounded too, so a stranger or a crowd of libraries can take them all.
Whoever is closed then must count as well, or the repeat applies twice. So a stranger would have the same power, for a few more connections.
A lockout for each address does not help behind a balancer.

**Later.** The lockout went with [ticks](../ticks.md). A library that is kept out must now hold its repeat for over 24 hours to have it applied again.
