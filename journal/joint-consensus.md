# A range changes its voters by joint consensus

## The problem

A move added its new voter before it dropped the old one. For that moment the range had four voters, two of them in one zone. When that zone was killed during moves,
[11 to 60 ranges of 1,000 stopped](bugs/zone-lost-during-move.md). Going from three replicas to five would have taken every range through four voters too.

## The options

| Option | Outcome |
|---|---|
| Drop first, then add | Two voters can lose no node at all |
| Joint consensus only for swaps | Two mechanisms, each with its own argument in recovery |
| Let raft leave the joint state by itself | Its entry has no epoch or header of ours, and a leader that is leaving would not hand over first |
| Allow a joint range to go back | Raft has no such step. Made of its others, it would count by the new voters alone for an instant |
| **Every change of voters is joint, and the leader's rebalancer ends it** | Built |

On real processes, six nodes in three zones had 300 ranges. A node was drained, and its zone was killed once the first replicas had left it. In three runs each, in turn, single steps left 1, 20 and 32 ranges
unavailable, and joint consensus none. A first pair of runs struck earlier, and stopped none in either.

A move of one replica takes four entries, as before. One of all three takes 8 where it took 12. Rebuilding a broken replica takes 6 where it took 4.
A joint range serves on its fast path, and may split. Its children are then joint too, and each is finished by its own leader.

About 25 places each counted a majority for themselves. They now use `keyspace.Quorum`, which is two small counters, so neither commits nor term checks allocate. We did not time the difference.

## Recovery

A replica whose disk may be old asks all members, old voters and new. The argument got simpler: the quorums of the descriptors just before and after a plain one each include a majority of its voters.

- The shortcut by which five voters do without some answers is off while a range is joint. A range that could use it has a working quorum, and soon leaves that state.
- A copy that was the only old or the only new voter waits for the operator, since it may have decided alone.
- An excused member of a joint range is removed after the range has left that state.

## The model

`internal/base/keyspace/model_test.go` runs eleven moves on the real descriptors and quorums, with elections, late applying and rollbacks. It catches each of eleven broken rules.
It has no messages in flight, splits, incarnations or excuses, and a recovery's questions are all answered in one step. With `-thorough` it searches 3.3 million states and walks 550,000 random histories, in five minutes, and finds no loss.

**It found a lost write in what we had already built,** after 120 seeds and all the scenarios had passed. A leader that is leaving answers a rolled-back voter, and commits the end of the joint state.
Another member applies that, and answers with a descriptor in which the leader is a learner. The voter therefore ignored the leader's log. But the leader leads until it applies the entry itself,
and could still commit a write by the acknowledgement that the voter had forgotten. A log now counts if its owner was a voter *by its own answer*. By our reading, single steps had the same hole,
for a leader that was elected with its own demotion in its log. Only the exhaustive search found it: 500 random histories of the same move did not. A unit test and a mutant hold the mend; no scenario stages it.

## Wrong guesses

- That a learner's log never matters once every change is joint. See above.
- That the rule by which two voters count their learner's log could go. A log of the last release can still hold a single step, and the model loses a write there without it.
- That leaving the fast path needed no change. It replays an election, which needs the leaving voters' votes too. The check against raft stopped the first scenario that moved all three replicas.
