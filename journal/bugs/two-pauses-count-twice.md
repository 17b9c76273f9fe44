# Input that waited through two pauses in a row looked younger than it was

**How it showed.** Repeats lay in the sockets of a node that stood still twice, each time for less than half an id window. They were applied again.

**Cause.** A command was timestamped when it was noticed, less a guess at recent standstills, and the guess was capped at half a window. [Starvation](starved-grpc-counts-twice.md),
[a suspension](suspended-node-reads-late.md) and [a full socket](repeat-behind-full-socket.md) each got past the same guess.

**Fix.** The guess (`Lag`) is gone. Five times a second `pauseguard` reads cluster time, and then asks the kernel how many bytes each socket has received. Later bytes came after that
reading, whatever happens to the process or its clock. A command gets the last reading at which its bytes had not come. The accept queue is treated alike, and the Redis and gRPC ports share the code.

**Test.** `TestInputKeepsItsAgeHoweverTheProcessRuns` and `TestInputThatAwaitedAcceptKeepsItsAge`. They replace `TestLagCoversRecentStandstills`.

**Cost.** A system call for each connection five times a second, and a lock for each read. Timestamps are up to 200 ms early, so a name can seem to be remembered for that much longer.

**Tried and failed.** Nothing else was built. A mend that lifts the cap proved the cause, and leaves the other three.

**Found by.** An independent review.
