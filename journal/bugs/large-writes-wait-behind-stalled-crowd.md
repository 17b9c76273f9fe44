# Large writes waited behind a crowd of stalled connections

**Found by** [the floods of the memory budget](../memory-budget.md): behind 300 connections that had each sent half a value, no large write was served in 25 s.

**Cause.** Memory for large requests is granted in order, and a client is found to have stalled only 5 s after its grant. So each poolful of the crowd took 5 s.

**Fix.** When one is found, all that are then waiting become doubted. They keep their order, but share half the pool, and later claims have the rest (`budget.Pool`).

**Test.** `TestANewcomerPassesACrowdOnceOneOfItHasStalled`.

**Cost.** An honest client that was waiting with the crowd waits up to twice as long, unless it asks again.

**Tried and failed.** The same for large replies. A reader that had queued behind a few deaf ones then took longer, and `TestThoseWhoDoNotReadMakeWay` failed. That pool stays in strict order.
