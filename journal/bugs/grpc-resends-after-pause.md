# A woken node closed its gRPC connections, and the repeats behind them came again as new

**How it showed.** A node stood still for 25 s, with an id window of 10. Twenty timely repeats waited in grpc-go, behind 4.2 MB of other calls that had filled the socket. All counted twice.

**Found by.** An independent review of the clients.

**Cause.** After a pause of half a window the node closed every connection of its main port, since an operator's calls have no timestamp. gRPC sends the calls that it had yet to write on a new connection, by itself.
There they escaped [the allowance for a full socket](repeat-behind-full-socket.md).

**Fix.** A gRPC connection is spared until it makes a call of the admin service (`pauseguard.Input.Spare`). Such a call closes a connection that has lived through a pause, as before.

**Test.** `TestGRPCCallsBehindAFullSocketAreNotAppliedAfterAPause`, `TestASparedConnectionOutlastsAPauseButKnowsOfIt`.

**Cost.** After a pause of a whole window, the first writes on each gRPC connection get `TRYAGAIN`, as on the Redis port.

**Tried and failed.** At first any call but of the data service ended the sparing. An independent review brought the bug back with one health check, which the test now makes.
