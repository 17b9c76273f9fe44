# The Go client's `Snapshot` outlasted `Close` and its timeout

**Found by** an independent review of the clients, with two nodes of three paused.

**Cause.** An attempt at the cut was bounded only by the caller's context and a minute.

**Fix.** `Close` and `WithTimeout` end it too. The default timeout still ends only the retries, since `larch export` must be able to wait 45 s for a crowd of expiries.

**Test.** `TestASnapshotEndsAtCloseAndAtTheTimeout`.
