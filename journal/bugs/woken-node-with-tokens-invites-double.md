# With tokens, a woken node invited the retry of a write that it had held beyond the id window

**Found by** an independent review of the clients.

**How it showed.** A repeat lay in a paused node's socket for five windows, and got `TRYAGAIN`. The caller obeyed, and a sale of 3 from 10 left 4. gRPC did the same.

**Cause.** Each path that refused a write had to ask the gate for its age, and some did not. A woken node is always unsure of its tokens, and that refusal was one of them.

**Fix.** Each port asks in one place, through which every reply passes: `pipeline.appendReply` and `conn.verdict`. A verb or a method counts as a write unless it is listed as a read.

**Tests.** `TestAnOldWriteIsStaleThoughItIsRefusedForItsToken` and `TestAnOldWriteIsStaleThoughItIsRefusedAtItsHeaders`.
