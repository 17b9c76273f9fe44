# A write in doubt was taken for settled while its range could still apply it

**How it showed.** Only against a scripted range. A Redis write had ended `UNKNOWN`, and the node went on trying it. An id window later a copy was refused as stale, and the node let
later writes to that key go on. For another 0.4 s the range would have taken the first copy, behind them. That copy must have waited inside a node for the whole window, since one that waits on a link is refused.

**Found by.** An independent review, by reading.

**Cause.** A refusal speaks for one copy, and one that goes [without a timestamp](distant-nodes-sleep-in-turn.md) is refused whatever the range's time is. The router relied on that copy to bring the range's
time up to its own. It does bring the leader's clock that far. But a stamp leaves out what the range's clock has yet to regain, which is up to half a second.

**Fix.** A write that is in doubt counts as young for that much longer (`clustertime.RangeLag`).

**Test.** `TestAWriteInDoubtIsNotSettledWhileItsRangeWouldTakeAnEarlierCopy`, which failed before.

**Cost.** Such a write keeps later ones on its key and connection waiting for half a second more.
