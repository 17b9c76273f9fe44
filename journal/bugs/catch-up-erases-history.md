# One node's catching up erased the cluster's history

**Found** by an independent review of the feed. A node restarted behind 94 MiB of large values, and every range on it cut its hour of history to 10 s.

**Cause.** The node took its backlog for a flood, and said that it had no room, just as a full disk does. The trim did not relieve it, since it still recorded each change.

**Fix.** A node says whether it lacks disk or memory. A flood counts only if most of a range's members report trouble, and stalled compactions only if the range
has no quorum without them. Two nodes of three that caught up that fast within 30 s still passed for a flood,
until [the rule for floods was deleted](history-gives-way.md). Stalled compactions no longer count either.

**Test.** TestOnlyAShortDiskCutsTheHistory.
