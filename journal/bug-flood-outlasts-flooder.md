# Open: a flood of gRPC calls that are reset outlasts its sender

**How it shows.** With a token for one prefix, 345 connections opened and reset calls for 5 s, and were closed. A node of 256 MiB went on reading what they had left in its sockets, and took no new gRPC connection for 127 s.
Its memory and Raft held.

**Found by.** An independent tester of the ports.

**Why it is open.** A connection keeps its place until it has been read to its end, and nothing bounds its resets. No fix has been tried. A plain bound would also close an honest client, all of whose calls time out during an outage.

**Test.** `TestAConnectionThatOnlyResetsItsCallsIsClosed`, which is expected to fail.
