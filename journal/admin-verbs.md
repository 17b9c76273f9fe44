# The admin verbs ask every node, and no node asks another

**Problem.** `status`, `ranges`, `split`, `verify` and `recover` need a picture of the whole cluster, most of all when
it is broken, and at 20,000 ranges they must still be quick.

**Choice.** Each node answers only for itself, from memory, and the `larch` command puts the answers together. The
alternative was to have one node, or the directory's leader, collect them. It was not built: it would make `status`
depend on the thing that it is asked to diagnose. The price is that the operator's machine must reach every node.

Figures below are single runs on a shared 32-core machine that was overloaded (load average 39 to 174), so read them
as upper bounds. 1,000 nodes were not tried.

| | 3 nodes, 20,001 ranges | 120 nodes, 2,001 ranges |
|---|---|---|
| `split -`, from one range | 4.0 s, 5.3 s | 7.5 s |
| `status` | 0.18 s | 1.8 s, while replicas were moving |
| `ranges` | 0.59 s | not timed |
| `verify`, all ranges empty | 10.1 s, 7.7 s | 14.5 s, while replicas were moving |

**`status` takes two rounds.** The first fetches only the ids of the ranges that each node leads, and those that it has
doubts about. Details are fetched only for ranges that are doubted, unled, or on a node that did not answer. A frozen
node costs one timeout, since later rounds leave it out.

**`split` bisects.** A range splits at one key at a time, so keys taken in order would all queue on the last range.
Each round instead splits every range at the middle one of its keys: 15 rounds for 20,000.

**Wrong guesses.**

- `verify` first sent a leader 128 ranges at a time, and took 67 s for 20,001 empty ranges, while a profile of a similar
  run showed a node using 0.4 of a core. The time went in waiting for each batch's slowest range. Batches of 1,024,
  still bounded in bytes so that large ranges are read a few at a time, gave the figures above.
- On 120 nodes that were spreading their ranges, `status` called 4 ranges leaderless with every node up. Nodes answer at
  different moments, so a leadership in transit can be seen at neither end, which is the likely cause. It now looks a
  second time at a range that has a majority and no leader. That was not measured again at this size.

**`recover` refuses one case.** If a range's survivors missed a split whose child lives on elsewhere, reviving them
would give some keys two owners. It says so, and does nothing to that range.
