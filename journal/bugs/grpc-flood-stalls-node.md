# A token for one prefix stalled a node through gRPC

**How it showed.** On 400 connections, each made one good call and then sent HTTP/2 frames that ask for nothing. Other clients' writes through that node took up to 12 s, and three or four got through in all that time.
Calls that were reset at once, or were too many for their connection, did about as much.

**Found by.** An independent review suspected it, and it was then staged.

**Cause.** Each connection has a goroutine that reads it, and Go gives each busy one 10 ms before Raft's next step. Only [strangers](key-updates-stall-cluster.md) were held back.

**Fix.** After 128 reads, any connection passes a `slowclient.Turnstile`, which has a place for each processor, and lets all go first that is ready to run. The slowest write beside those floods takes 0.07 s,
and beside a flood of real calls 0.6 s.

**Test.** `TestFewBusyConnectionsAreAheadOfRaft`.

**Cost.** None that showed above the noise: eight connections made 28,000 and 29,000 calls a second before, and 25,000 and 35,000 after. A flood of 400 gets a third as many answers.

**Not mended.** There are no quotas. A flood of real commands overloads the node like any other, and then everybody's get `TRYAGAIN` alike.

**Later.** gRPC [moved to the reactor](../grpc-on-the-reactor.md), whose lanes replace the turnstile. The test is `TestATurnTakesFewFrames`.
