# A library can keep a command through an outage, and send it again after the id window

**How it shows.** As in [the case that is mended](refused-handshakes-hold-repeat.md), ioredis sends an unanswered stock command again once it has reconnected, and that counts twice if an id window has passed. It is left if the node restarts
late in the outage, or if a proxy accepts connections for a node that is down or out of reach, or if the library connects just after a pause near which no handshake was refused. None of those has been run on real processes, nor has Lettuce, which also sends again what was unanswered. With a window of 5 s, [a repeat that ioredis kept while it could not connect at all](../suspected.md) counted twice too.

**Found by.** Mending that.

**Why no node can close it.** Behind such a proxy, the node sees a new connection and a command whose id has been forgotten. It sees just the same when a caller uses an id again after the window, and that must be a new command.
A Redis command does not say when it was first sent.

**Tried.** Dating a new connection by the node's own refusals. That mends only the outages which this run of the node has seen.

**Test.** `TestWhatALibraryKeptThroughARestartIsAsOldAsThat`, which is expected to fail.

**Closed.** By [ticks](../ticks.md), as a rule: it now takes a library that keeps a command for over 24 hours.
