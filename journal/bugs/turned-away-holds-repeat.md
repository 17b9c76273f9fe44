# What ioredis kept while a full node turned it away counted twice

**How it showed.** A node under `--insecure` crashed, and other clients took all its places for longer than the id window. ioredis then sent its unanswered commands again. In 3 runs of 4, from 20 to 90 of 120 counts were too high, with no error.

**Found by.** An independent attack on [the lockout](lockout-forgets-pause.md).

**Cause.** A connection that was one too many was closed, and no refusal was noted. But that keeps a library out just as a refused handshake does.

**Fix.** On a node without tokens it counts as a refused handshake.

**Test.** `TestWhatALibraryKeptWhileANodeWasFullIsAsOldAsThat`, which fails without it. On real processes no count was too high in 4 runs, and the repeats were refused.

**Cost.** Availability. If such a node has turned someone away in every 10 s for an id window, new connections have their first writes refused until 10 s after that ends. For a client that connects for each request, that is all of them.

**What is left.** [A node with tokens](full-node-holds-repeat.md), which was mended later.

**Later.** The lockout went with [ticks](../ticks.md). A library that is kept out must now hold its repeat for over 24 hours to have it applied again.
