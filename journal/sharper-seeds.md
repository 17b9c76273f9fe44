# The simulator aims its faults at removals and old machines

## The problem

An independent review lost acknowledged data in two ways on a build that had passed every seed. A range that split and
moved away was erased on its old nodes together with its child. A node that fell back to its old machine voted as if it
were current. The review also wrote twelve mutants, of which six survived every scenario and 1,000 seeds, and three of
those allowed stale reads.

No seed could have found any of this, however many were run:

| Missing | Why |
|---|---|
| A replay that takes more than one step | A range was handed 1 MiB of entries at once, and no simulated log is that long. The bound is now tuning, and seeds draw 1 byte, 500 or 1 MiB. |
| A flush that is put off | That began at 1,000 commands a second, and a seed sends about 100. This is now tuning too. |
| A range that leaves all its nodes | Few seeds had twice as many nodes as replicas, and no order aimed at such a move. |
| A mark that matches an old folder | A node had one machine for life. |
| A read at a deposed leader after its successor's write | Clients follow the router, and a cut-off leader soon notices and refuses. |

The first two are the lesson: a threshold that is a constant is one that the simulator never crosses.

## What it took to find the lost child

All runs were on the code before the fix.

| Seeds had | Seeds that lost a range |
|---|---|
| Slow replay, late flushes, and an order that splits a range and moves it to other nodes | 0 of 600 |
| Late flushes on that range's own nodes, and more such orders where there are nodes enough | 1 of 500 |
| One move at a time, stewards mostly held back meanwhile, and the last split's parent as the range that moves | 6 of 700, the first being seed 53 |

**Wrong guess.** That the ingredients, drawn independently, would meet. Most moves did not even finish; with the last change
134 of 253 did, in the seeds with room for one.

The fall-back was easier. The same 700 seeds failed on it 21 times, first in seed 86: 18 times by raft's panic, twice with two entries
committed at one index, and once with a replica that never caught up.

## Seeds alone, with the bugs put back

On the fixed code, with no scenario. A seed's run changes with the code, so these numbers say how soon, and not which.

| Mutant | The first seed to catch it |
|---|--:|
| `no-fence` | 7 |
| `read-without-leadership-check`, which 200 seeds used to miss | 19 |
| `removal-skips-splits`, `orphan-emptied-before-replay` | 28 |
| `learner-confirms-read` | 95 |
| `doubted-replica-confirms-read` | 119 |
| `one-voter-confirms-read` | 215 |
| `snapshot-skips-splits` | none of 500 |

Each also has a scenario. Of the rules that the two fixes added, eight had none that failed without them, so those were written.
One rule still has neither a mutant nor a scenario: that a witness passes on the eras that it knows. We found no story
within the promise of one old disk that needs it.

On real processes, `larch chaos --faults fall-back` crashed a build without the fence in its first round.

## What the new seeds found

Three of the first 2,500 failed on the fixed code, for one reason, older than the fixes. The directory tells a node once
that its replica has been removed. A replica that was born of a split just afterwards, or was in the middle of a snapshot, missed
that. Once all its old members had left too, nobody told it again, since a node with no replica answers only "missing". It
then stayed for ever, and kept out the snapshot of its own child, which in two of the seeds therefore never had a leader. A
replica now looks itself up in the directory whenever it starts (scenario `created-after-removal`).

## The three mutants that looked harmless

**A coasting leader takes an answer of any term.** This is safe, since a follower's match moves only for the leader's own
term. But an answer from a later term is how a deposed leader finds out, and the mutant waits for its next heartbeat
instead. Scenario `deposed-on-the-fast-path` catches it.

**A change of members sets no barrier.** Reads stay safe. A leader cannot make a second change before it has applied the first,
so its successor is elected by a majority at most one change away, and that shares a voter with any that confirms a read.
But the barrier is also what refuses that second change. Without it raft turns the change into an empty entry, and the order
would seem to succeed. Scenario `one-change-at-a-time` catches it.

**A leader coasts before it has applied its barrier.** This one is harmless, and is not kept. Coasting begins only when
the whole log is committed, so every coasted entry is of the leader's own term. Raft too counts by the old members until a
change is applied, and applying one first tells raft of all that was coasted. Raft agreed with the mutant throughout 1,000 seeds.

## Asking raft

With `CrossCheck`, a dozing follower first gives each message to a RawNode that is then thrown away, and a coasting leader
compares its commit and matches with raft's after telling it. A build tag would have cost a server nothing at all, but would have
left `go test ./...` without the check; the setting costs one branch. It adds no time that we could measure: 0.129
core-seconds a seed before, and 0.130 after.

It is no substitute for reaching the case. A follower that ignores the previous entry's term was caught at seed 886 with the check,
as without it, so that has a scenario too (`same-index-other-term`).

## Clones

A clone is a second process on a copy of the folder, taken while the first runs. Peers hear both, and each sends to one, changing
its mind at random. The two supersede each other in turn until one is stopped. With instant restarts a seed with a clone cost 0.86
core-seconds; a restart now takes up to half a second, and it costs 0.18. None of 2,000 such seeds failed.

## Cost

A seed now averages 19 faults where it had 12, and 0.14 to 0.17 core-seconds where it had 0.13, on a busy 32-core VM.
