# Open: many gRPC calls with overlong keys close their connection

**How it shows.** 450 callers on one connection sent keys of 3,000 bytes, and 50 sent valid increments. About one call in eight ended `Unavailable`, the valid ones too, which were then in doubt. With keys of 1,500 bytes each bad call got its `ERR`.

**Found by.** An independent tester of the clients.

**Cause.** A call is admitted with the memory that any valid request needs. One that sends more must claim a whole window, and if there is none the reader, which cannot wait, closes the connection.

**Why it is open.** No fix has been tried. The reader would have to end that one call, and throw its data away.

**Test.** `TestAnOverlongKeyGetsAnErrorThoughCallsHaveNoMemoryLeft`, which is expected to fail.
