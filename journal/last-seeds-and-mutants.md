# The last seeds, mutants and full-size failures of format 11

The goal was 30,000 new seeds, which we missed, every mutant, and the three failures at full size. All ran on one 32-core machine, beside other work.
The seeds found two bugs, both of which are fixed, and four mutants had come to survive. The mutants and the failures at full size ran before those two fixes.

## Seeds

They began at 94000000, with `-tags invariants`, and took 1.7 to 1.9 core-seconds each.

| Commit | Seeds | Failed |
|---|--:|--:|
| `9d16ade5` | 2,060 | 0 |
| `f602204b` | 2,140 | 0 |
| `2cdbc8b4` | 6,440 | 3 |

- In 94008447, [an audit reported a difference that was none](bugs/audit-misses-withdrawn-record.md).
- In 94009238, [a merge had a range's clock skip 146 years](bugs/clock-skips-146-years.md), and a node stopped.
- 94010040 was [the simulator's mistake](bugs/two-seeds-do-not-settle.md).

At two bugs in some 10,000 seeds, those that we did not run may well have found another.

31 others were first ended by the watchdog, which gives a seed two minutes of real time. They were running at the lowest priority, under a load average of 90 to 370.
A seed replays exactly, and each passed when it was run alone at the usual priority. We had not expected so low a priority to get no processor at all.

Seed 93002611 of an earlier commit was [the judge's mistake](bugs/two-seeds-do-not-settle.md). Its check is now looser by one state, which an independent review accepted.

## Mutants

All 506 ran once: 31 at `9d16ade5`, 142 at `f602204b`, and 333 at `2cdbc8b4`. A mutant that no scenario caught was given 400 seeds, and not the usual 3,000.
In three of the four that survived, a second defence had come to hide the loss of the first. Each is caught again, and there is one more mutant.

| Mutant | Why it survived | What catches it now |
|---|---|---|
| `last-copy-erased-for-room` | A full follower also needs its range to serve a read without it. Among three replicas, that refuses wherever the leader's word did in the test. | `TestAFullFollowerKeepsItsStateWhileTheMajorityWithoutItIsBehind`. Among five, a replica that is behind confirms the read, and only the leader's word refuses. |
| `missed-splits-await-elections` | A node also asks ahead for the links of a long chain. | The mutant now removes both requests. Its old edit is `leaderless-replica-asks-nobody`, which a test of package `replica` catches. |
| `old-voter-vouches-for-sole-new-one` | The scenario `joint-old-disk` brought the node back on a copy of its files, and the others did not hear it at all. The model in package `keyspace` still caught it. | A third story in that scenario, which rolls the volume back. |
| `mark-ignores-tombstones` | The seed of the scenario `state-goes-back` no longer reached its case, for the second time. A test of package `datadir` still caught it. | Seed 1 in place of 2. Seeds 1 to 12 all pass, and ten of them catch it. |

**Tried and failed.** For the missed splits, we wrote a test in which no replica recovers and none has a leader. It took 460 ms without the mutant, 550 with it, and 790 with both requests removed,
since such elections are quick. The cost shows only where each child must first recover. The test was dropped.

`expiries-not-looked-ahead` survives when temporary files are on tmpfs, since its test is skipped there. On a disk it is caught.

Eight mutants had a new catcher. Three of those were found only by random histories beyond the twelve that `make test` runs: `fast-follower-takes-any-term`, `fast-leader-counts-itself-unsynced` and `full-table-loses-row`.

## The three failures at full size

`make full-size` passed at `f602204b`, in 534 s, on the machine's disk. Every add was applied once.

| Test | What it did | Adds | The slowest |
|---|---|--:|--:|
| A snapshot over queued entries | The follower was 202,000 entries behind, and was current 35 ms after its apply worker went on | 1,071,745 | 637 ms |
| Purges and appends on a slow disk | 500 replicas on each node, which trimmed 1,503 times | 6,760,709 | 754 ms |
| A split that is paused or killed at each step | It happened once in each case | 91,906 | 91 ms |
| Splits under load | 5,000 splits, with 50 crashes in the middle of one | 403,748 | 2.1 s |
