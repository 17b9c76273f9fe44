# Many gRPC calls with overlong keys closed their connection

**How it shows.** 450 callers on one connection sent keys of 60,000 bytes to a node with 512 MiB, and 50 sent valid increments. Most calls ended `Unavailable`, the valid ones too, which were then in doubt.

**Found by.** An independent review of the clients, with keys of 3,000 bytes.

**Cause.** A call is admitted with the memory that any valid request needs. One that sends more must claim more, and if there is none the reader, which cannot wait, closes the connection.

**Tried.** Such a call now claims four times what it has sent, where it claimed a whole window of 64 KiB. With keys of 3,000 and of 10,000 bytes, 3,000 and 6,500 calls had ended `Unavailable` in 3 s, and now none does.
`TestAnOverlongKeyNeedsNoWholeWindowToGetItsError` failed before. It does not help with far longer keys, or once calls have no memory left.

**Why the rest is open.** The reader would have to end that one call, and throw its data away. gRPC gives it no way to, so it would have to forge frames in both directions. That has not been tried.

**Test.** `TestAnOverlongKeyGetsAnErrorThoughCallsHaveNoMemoryLeft`, which is expected to fail.

**Closed** by [serving gRPC on the reactor](../grpc-on-the-reactor.md). The one call gets `ERR`, or `TRYAGAIN` if there is no memory to read it.
