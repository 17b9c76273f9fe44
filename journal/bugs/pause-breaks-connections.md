# A node that had stood still broke its Redis connections, on which libraries repeat what was applied

**How it showed.** It was a stated limit. A node closed every Redis connection after a pause of half an id window, with answers still to send. A library with no timeout of its own then sends an `INCR` again.

**Cause.** The node could not tell how old the unread commands were.

**Fix.** [Now it can](two-pauses-count-twice.md), so the connections stay open, and a command that is too old gets `TRYAGAIN`. The gRPC port [now keeps its own too](grpc-resends-after-pause.md), but for operators', whose calls have no timestamp.

**Test.** `TestCommandsThatWaitedThroughAPauseAreDropped` and `TestAPauseIsJudgedByTheClustersIDWindow` required a closed connection. They now require the refusal, and that nothing was applied.

**Cost.** None.

**Found by.** An independent review.
