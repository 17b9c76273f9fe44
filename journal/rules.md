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
Even time on a worker includes waits for a processor, so a group splits only if its node has half a core idle. Before that condition, three nodes of two cores were offered 40,000 carts a second, far
more than they could make, and split no store in 25 s. So it is a precaution.
Rounds with an import count as idle, since an import saturates any range that it is given.

Two first attempts failed in the simulator's test of a slow range:

- The time was added when a worker's turn ended. A saturated range takes all its queued jobs in one turn of many seconds, and so read as idle. A turn now counts while it lasts.
- Both the last round and the average had to be above 0.9. Rounds are lumpy, and one low reading ended the search for a key. The average now decides.

**Carts do not count, which we learned by measuring.** We first split any saturated group, and guessed that two workers would carry more than one. They carry far less, since nearly every cart then spans
two ranges. These are the carts a second that one store on sale made, in three alternating runs of 12 s on a quiet machine, with three nodes of four cores and 20 million rows:

| Offered | Never split (`split-rate=0`) | Split when saturated |
|---|---|---|
| 25,000 | 24,888; 24,942; 25,029 | 9,274; 12,749; 15,376 |
| 45,000 | 17,366; 24,780; 19,770 | 4,828; 5,115; 17,161 |

```sh
larch bench --local --profile larchmont --keys 20000000 --clients 12 --time-scale 100 --fill none \
  --sale-beside 2000 --rate 25000,45000 --warmup 10s --duration 12s
```

The right column includes the split itself. In two of its runs that was still under way when the first trial ended, so preparing it did harm of its own. The whole store held 25,000 at a p99 of 15, 24 and 105 ms.
So a round counts as idle if over a tenth of its writes are of carts. The same rule lets the pieces of a busy store merge, though their distant lines make them look dear.

The thresholds, 0.9 to split, 0.6 to merge and that tenth, are guesses. That a split helps a group whose writes are of single keys has not been measured.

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
