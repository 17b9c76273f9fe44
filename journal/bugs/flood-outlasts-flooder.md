# A flood of gRPC calls that were reset outlasted its sender

**How it shows.** With a token for one prefix, 345 connections opened and reset calls for 5 s, and were closed. A node of 256 MiB went on reading what they had left in its sockets, and took no new gRPC connection for 127 s.
Its memory and Raft held.

**Found by.** An independent review of the ports.

**Cause.** The end of a connection comes behind all its input, so only a write shows that a client has gone. A call that is reset draws no answer, and nor do several other frames, so the node wrote nothing. And after a failed write gRPC leaves the closing to its reader.

**Fix.** A connection that has been read for a whole turn with nothing written is sent a ping. The client's kernel answers that with a reset, and a second ping, before anything more is read, fails and closes the connection. So at most 256 calls are read; with one ping it was three turns' worth. The review's script now finds the port open within a second.
A flooder that stays keeps its places until its token is [revoked](token-keeps-admin-out.md).

**Test.** `TestAFloodOfResetCallsEndsWhenItsSenderHasGone`. The test that was expected to fail had required that a client be closed for its resets though it was still there, which is the remedy below.

**Cost.** Two pings, and a turn without reading, after a whole turn that draws no answer.

**Thought through, and dropped.** A bound on resets. It would close an honest client, all of whose calls time out during an outage, and other frames would do as well for a flood.
