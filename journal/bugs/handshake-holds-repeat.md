# A repeat that waited for a stopped node to answer its handshake counted twice

**How it showed.** 500 ioredis clients connected to a node that stood still for 25 s, with an id window of 10. Each kept a timely repeat until its `INFO` had been answered. From 239 to all of them counted twice.

**Found by.** An independent review of the clients.

**Cause.** A connection that had awaited accept kept its old date only until the next look at its socket, and one that was open only until [its first bytes](suspended-node-reads-late.md). In a crowd the handshakes outlast both.

**Fix.** That doubt now lasts until the first command on a key, or the first gRPC call. A connection that has awaited accept for over a second has it too (`pauseguard/input.go`).

**Test.** `TestACommandThatAwaitedALateHandshakeIsAsOldAsThat`, `TestOnlyTheFirstCommandsAfterAStandstillAreAsOldAsThat`. `TestWhatComesFirstAfterAStandstillMayHaveBeenSentDuringIt` now says which of its bytes are a command.
`TestConnectionsAwaitingAccept` and `TestAPauseIsJudgedByTheClustersIDWindow` required such connections to be closed unread; they now require that nothing is read, and that no operator's call is served.

**Cost.** After a pause of a whole window, a connection that was made meanwhile has its first writes refused with `TRYAGAIN`, if they come within two minutes.

**Tried and failed.** At first the main port still closed the connections that had awaited accept, and a gRPC call that waits for its channel went on a new one; an independent review found that.
They are now accepted, and closed only if they are not gRPC's (`TestGRPCCallsBehindAFullSocketAreNotAppliedAfterAPause`). A library that has no connection when the node wakes, as such a channel between two attempts,
and keeps a command until it has, delays that in its own process, where no node can see it.
