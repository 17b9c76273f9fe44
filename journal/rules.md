# A rule keeps a group in one range, and each leader finds the edges in its own keys

## The problem

A cart within one range is one entry, but a store of 40 million rows lay in 22 ranges of 128 MiB. An independent review's prototype held 11,250 carts a second on such ranges,
and 15,000 with a range for each store, or 22,500 to 30,000 once no line was stored. It had to turn splits off: a range was hot from a sixteenth of a node's traffic, as an average store is,
so load cut 24 ranges into 87 and the gain was gone. It also found that boundaries at a store's first key are wrong, since `s7/cart/…` sorts before `s7/gtin/…`.

## What was decided

**All rules are one record of the directory.** One version then orders all changes, a rule can be checked against the others, and a late copy of a change does nothing.
A record for each rule would make changes smaller, but they are rare, and 4,096 rules fit in 512 KiB.

**A range has the settings of its Start.** Placement must judge a range by its descriptor alone. The splitter makes that true, by cutting wherever a key differs from the Start.

**The leader surveys its range for edges.** A prefix with a star has endlessly many edges, so only keys can say which matter. The survey skips from one group to the next, so a range of one
store costs one seek in each of two trees. It is repeated a second later if the range has applied anything, and 2 ms later for each seek, so a range of 100,000 groups is read every 200 s.
Watching each write for a new group would find one sooner, but would put a comparison on the hot path, and a new leader would still have to survey.

**The gap after a group stays with it.** Cutting at both edges of each store would leave an empty range between every two.

### A million tiny groups

| Option | Verdict |
|---|---|
| A range for every group | A million Raft groups for `customer/*/`. |
| Only for groups above some size | Needs each group's size, which a split only estimates. A trial with three small stores would seem to ignore its rule. |
| Only in a range that has few groups | Customers who come one at a time would each be the only new one, and get a range. |
| A flag in the rule, set by the first leader that sees too many | It works, but nodes would write an operator's record. |
| **While the cluster has few ranges** | Chosen. It needs no state, and wastes at most 64 ranges a node. |

Beyond that budget, the usual splits by size and load are moved to a group's edge, so a large or busy group ends up alone without being looked for. Merges across edges begin only at twice the budget.
One case ignores the budget: a group that an old boundary parts is first cut from its neighbours. Merging first would have moved and merged up to 128 MiB for the sake of a few rows.

### Load

A group splits when one worker cannot apply it, which is measured as the time that workers spend on the range. A leader's scouts count too, since a follower does their look-ups itself.
Time spent *waiting* for a worker was rejected: on an overloaded node every range always waits, and splitting them all would add the cost of distant lines at the worst moment.
Rounds with an import count as idle, since an import saturates any range that it is given.

Two first attempts failed in the simulator's test of a slow range:

- The time was added when a worker's turn ended. A saturated range takes all its queued jobs in one turn of many seconds, and so read as idle. A turn now counts while it lasts.
- Both the last round and the average had to be above 0.9. Rounds are lumpy, and one low reading ended the search for a key. The average now decides.

The thresholds, 0.9 to split and 0.6 to merge, are guesses with room between them. That a split raises what a store on sale can sell has not been measured.

### Operators' boundaries

Imports have always made operators' boundaries, and nothing tells those from a `larch split`. So a rule must remove them, or no existing cluster would come together. Refusing `larch split` inside a group was
considered. It is allowed, with a note, since it is the way to test carts across a split.

### Merging many pieces

If every piece summoned its right neighbour at once, each would wait for the next, and the growing last piece would be moved again and again. So a piece that is in a pair declines another, and pieces pair off.

On a busy shared machine, three nodes with 5 million rows in 525 ranges served 500 carts a second, with 150,000 open. After `larch rule set` they had 357 ranges at 5 s, 123 at 10 s,
and 24 at 16 s, when `status --wait` returned. No command was refused or timed out, and none of 1.3 million answers was wrong. That is one run.

### Backups

Other settings are the new cluster's own after a restore. But without its rule, a restored cluster would at once begin to cut every store into 22 pieces, at the worst of times. So the rules are
restored, in the plan that founds the directory. They are an object of their own, and not part of a base, so that a backup which follows sees a change within seconds, and older archives need no new format.
