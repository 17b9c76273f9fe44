# Two slow followers stalled their range, and one slow range swelled the log

**How it showed.** In the simulator, with a log's budget of 4 MiB:

| | Before | After |
|---|---|---|
| Both followers are slow: the slowest write | 8.3 s | Under 20 ms |
| One range of six is slow: the log after 45 s | 6.8 budgets, and rising | Under 2 |
| The only live follower is slow: its log after 30 s | 4.4 budgets, and rising | Under 2 |

**Found by.** An independent review of the design, in [the earlier fix](slow-follower-fills-disk.md).

**Cause.** A follower whose backlog pinned the log dropped entries if the other members' nodes were live. Each of two slow followers so counted on the other. And only the ranges with a backlog dropped any,
though the log is freed from its tail, so that every range's entries pile up behind the pinned segment. A follower that was needed had no relief at all.

**Fix.** From format 12, a slow follower first takes [shortcuts](../shortcuts.md), which need no pause in its range. If its log is pinned all the same, it asks each range's leader for a *respite*, and drops entries only while it has one.
The leader gives one if the members that keep up, and have none, make a majority.

A respite is a lease of 1.2 s, which is a new timer. We tried to do without. A follower cannot tell from an append whether it is needed, since it always has every committed entry until it first drops one.
A flag in the nodes' heartbeats would not say which of two slow followers is the further behind. And a word that lasted until it was taken back would need the fast path to carry it.

**Wrong guess.** That a follower counts again as soon as its respite ends. It then still lacked what it had dropped, and a write waited 234 ms when the other sat out.

**What remains.** A needed follower that can take no shortcut, for want of disk or beside a split, still takes every entry until its disk is full.

**Tests.** `TestTwoSlowFollowersDoNotBothSitOut`, `TestOneSlowRangeDoesNotLetTheOthersSwellTheLog` and `TestShortcutsBoundTheLogOfAFollowerThatItsRangeNeeds`.
