# A repeat that waited for a stopped node to answer its handshake counted twice

**How it showed.** 500 ioredis clients connected to a node that stood still for 25 s, with an id window of 10. Each kept a timely repeat until its `INFO` had been answered. From 239 to all of them counted twice.

**Found by.** An independent tester of the clients.

**Cause.** A connection that had awaited accept kept its old date only until the next look at its socket, and one that was open only until [its first bytes](bug-suspended-node-reads-late.md). In a crowd the handshakes outlast both.

**Fix.** That doubt now lasts until the first command on a key, or the first gRPC call. A connection that has awaited accept for over a second has it too (`pauseguard/input.go`).

**Test.** `TestACommandThatAwaitedALateHandshakeIsAsOldAsThat`. `TestWhatComesFirstAfterAStandstillMayHaveBeenSentDuringIt` now says which of its bytes are a command.

**Cost.** After a pause of a whole window, a connection that was made meanwhile has its first writes refused with `TRYAGAIN`, if they come within two minutes.

**Tried and failed.** Nothing. A library that cannot connect at all, and keeps a command until it can, delays that in its own process, where no node can see it.
