# The right range freezes, and only the left one's log decides a merge

**Problem.** Splits were for ever. A sale that moved 25 times took 13 ranges to 162, and the shop splits thousands of times an hour.
[Time across a merge](time-across-merges.md) is a decision of its own.

## The protocol

We followed CockroachDB: align the replicas, freeze the right range, wait for every replica, and commit in the left. TiKV's way, which ships the
right log's tail inside the merge, needs no wait, but has every replica apply another range's entries. We did not build it.

| Question | Options | Chosen, and why |
|---|---|---|
| What makes the freeze durable? | A flush of the state; a sync of the log | The log. A flush can take longer than the 200 ms that a merge has. The price is that a restart must replay the right range before the left, so an apply job can now be suspended. |
| Does the left range prepare? | An entry that locks it; nothing | Nothing. The freeze names the left range's epoch, and any other change of that is an abort. A lock would have held up the left range's repairs. |
| What proves an abort? | A later epoch with the old bounds; the epoch of the last merge; the neighbour's id; the boundary's age | The age. The first is fooled by a merge and a split at the same key. The second is ambiguous once the left range has merged with a child of its own. The third goes stale when `larch recover` founds the neighbour anew. |
| What does a replica do that lacks the frozen one? | Erase itself; stop and keep its state | It keeps it. It may be all that `larch recover` has. |
| What becomes of calls meanwhile? | Refuse them; park them | They are parked, and go on the moment the merge applies. |

**Files.** The left range adopts the right one's. But the halves of a split share their parent's files, each with stale copies of the other's keys,
and adopting those brings back deleted rows. Bounds on each layer would have put a test into every look-up. So a merge waits, before it freezes, for the compaction that a split
causes anyway. We first meant to go by the tree's count of splits. A restored tree can have strays and a count of zero, so it goes by each file's first and last keys.
The two trees' oldest runs become one run: laid on top of each other, both would be due for rewriting at once.

**The directory** could not delete. A tombstone for each merge would grow every node's cache for ever, and expiring them needs a horizon in the gossip.
But a record has ended just when a later one has its first key, which any cache can see, however much it has missed. So deletions are not news at all.
A node's own tombstones do still grow, by one a merge. They stop an old disk from reviving the range by a snapshot, and we found no safe moment to drop one.

**Who asked.** A split's entry says whether it was automatic. Boundaries from before that are taken for an operator's: to keep one costs a range, and to remove one breaks a promise.

**When.** Two ranges merge below three quarters of the rate that splits one. A quarter was our first thought, but would leave a range with ordinary traffic in up to eight pieces.
The judgement is of the sum, so steady traffic cannot cycle. Traffic that comes and goes is followed, at most once in two minutes.

## Measured

Real processes, on twelve cores that were overloaded by other work. `larch bench --profile sale`, with the sale moving every 5 s, 25 times, and `merge-after=4s`: about thirty times real time.

| Nodes, commands a second | Ranges: before, during, after | Merges | Frozen for: mean, most | Slowest command | Wrong answers |
|---|---|--:|---|--:|--:|
| 3, 15,000 | 12; 43 to 56 from the fourth sale on; 12 | 101 | 55 ms, under 205 | 187 ms | 0 of 2.5 million |
| 6, 6,000 | 12; 23 to 30; 12 | 41 | 67 ms, under 205 | 244 ms | 0 of 1.4 million |

Much of the level is the ordinary traffic, which is hot enough to split twelve ranges by itself. A write's median was 11 and 13 ms, and a merge is about five of those.
The most is only the bound of a histogram's bucket, and we do not know whether the slowest commands met a merge.

## What we got wrong

- We took a descriptor that is wider than a removed replica's for proof of a forgotten split. After a merge that would have retired the neighbours too.
- A snapshot skipped the replay of splits whenever the range's end was unchanged, which a merge and a split can arrange.
- Both were found by reading. The simulator's first hundred seeds found nothing, and never had a snapshot skip a merge: a merge needs every replica, so random faults mostly keep it from beginning. With a fault aimed at that, two seeds in a hundred do. Only a scenario strands a replica.
