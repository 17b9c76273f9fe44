# After a long pause a node had gRPC clients send their calls anew, and repeats counted twice

**How it showed.** A node's machine stood still for 70 s, with 20 repeats on their way to it. With an id window of 10 s, all 20 counted twice. After 45 s, none did.

**Found by.** An independent attack on [the fix that keeps gRPC connections open through a pause](grpc-resends-after-pause.md).

**Cause.** On waking, gRPC found the connection idle for over a minute, and told its client to go away before TCP had sent the calls again. grpc-go then sends them by itself on a new connection, where they look new.

**Fix.** No connection is told to go away for being idle. One that makes no first call is closed after 30 s of the node's own looks, which a pause does not count.

**Test.** `TestOnlyAConnectionThatNeverCallsIsEndedForBeingIdle`, which failed before, and `TestAConnectionThatHasCalledOutlastsTwentyIdleMinutes`, on a false clock.

**Cost.** An idle client that has made a call keeps its place, as on the Redis port. **Tried and failed.** Nothing.
