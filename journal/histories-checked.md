# An independent review of copies, clones, rollbacks and recoveries

This review had no part in writing [the mechanism](two-histories.md), and went by the code and the manual. It looked for a lost write,
a stale answer, erased data or a revoked token that is trusted, within [what Larch assumes](../docs/recovery.md#what-larch-assumes-of-you).

As first built, the mechanism did not pass. Some faults were then mended in the code, and for others the assumptions were widened.
Within those, the review knows of no loss.

## What was found

| Finding | Found by | Outcome |
|---|---|---|
| One clone at a dead node's address had a sound node set its data aside and join staging. The previous release survived this. | Reading; real processes | Mended |
| A copy of a folder of the previous release kept the cluster's id through `recover`, and froze production. | Reading; real processes | Mended |
| `recover --cancel` thawed given-up nodes while the survivor answered, and they served old counts. | Reading | Mended |
| A plan said that nothing was lost from a lone voter whose folder was from before its range grew. | Reading | Mended |
| While the directory was down, nodes that had not been cloned believed a clone, and served staging's counts. | Reading | [Mended](bugs/copies-come-home.md), at the price of a wait. |
| Clones of all the volumes could never get an id of their own. | Reading | Mended: `--clones` |
| `recover --restored` did nothing if two disputing nodes could both vote. | Random stories | Mended |
| The manual named an admin's certificate for `recover`, which needs a node's. `status` told a survivor to start the given-up nodes. | Real processes | Mended |
| [A rollback to before an excuse](bugs/rollback-past-excuse.md) loses writes. With a lent mark, this is new. | Reading | Assumed away |
| Given-up nodes that were off serve old counts when started, if they are all of a range's members. | Random stories | Assumed away |
| One rollback beside one old copy of files loses a write without warning. | Random stories | Assumed away |
| A running staging cluster's node at a production address answers for staging, as in the previous release. | Random stories | Assumed away |
| Two sound nodes serve nothing while two others run on outlived folders. | Random stories | Stays a wait. It ends within 35 s of stopping one. |

## What was tried

**Random stories.** `TestRandomHistories` mixes file copies, clones, rollbacks, new disks and addresses, planned reboots, crashes,
partitions, splits, moves, excuses, and recoveries that may be interrupted, on three to six nodes with three or five replicas.
Write *n* to a key adds 4^*n*, so each read shows which writes are missing or doubled. About 10,000 stories ran, at under a second each.
After the fixes 1,600 passed, and then 800 of a last version that brings more clones home.

Its first version drew single faults at random, and did not catch the mutant `silent-member-is-excused` in 150 stories. With a step
that leaves a write on a bare majority first, 32 of 150 did. It also catches `copy-counts-as-original` and `copy-counts-towards-an-excuse`.
It missed three other mutants of seven in 200 stories, and caught `founded-range-lacks-the-tail` only now and then, so it replaces no scenario.
It has no carts or tokens. Reading found the worst faults.

**Real processes.** 26 reproductions of earlier bugs in copies, disks and `recover` were run, with clones for copies where a copy
now just waits. 24 passed. [Mounts lost in turn](bugs/mounts-lost-in-turn.md) still waits, and one could no longer strand a range.
One run each also showed that:

- `can-stop` answered rightly with all up, beside a dead node, and beside a crashed one. A planned reboot beside a dead node served again.
- After a crash, `status` named `recover --excuse`, which ended the wait and warned of no loss.
- Open carts, a hold, an id and a refusal all outlasted an excuse and a new lineage. A new cart then expired.
- With TLS, a revoked token was refused at each step, also by a given-up node that had missed the revocation.
- A cluster that the previous release had recovered was upgraded with its given-up folders, and gave no stale count.

Rolling reboots of 18 nodes, `roll.sh` and real volume snapshots were not run.

## The changed tests

| Tests | Verdict |
|---|---|
| Scenarios in which `reform` became `recover`, and given-up nodes are emptied: `forgotten-mount`, `lost-for-good`, `fork-is-outrun`, `forked-copy-*`, `copy-asks-*`, and `recover-*` but for those below | As strict. They now check the plan too. |
| `recover-crashes`, `recover-meets-*`, `recover-shuts-out-absent`, `recover-waits-for-its-disk` | Rewritten for the new steps, and as strict with `TestAPlanIsAppliedWholeWhereverItIsCutShort`. |
| `recover-at-once` | Weaker: it checked neither run's outcome. It does now. |
| `fall-back-*`, `old-disks-in-turn`, `new-address-old-disk`, `suspended-in-turn` | As strict, or stricter. |
| `old-disk-of-only-member`, `old-disk-of-only-voter` | As strict on answers. They now need the operator where they used to mend themselves. |
| `fork-meets-*`, `repeated-stalls-still-serve`, `ready-*`, and the tests of a lone backup and of `init` | Known issues that now pass, or follow the new `/readyz`. |
| `fork-at-own-address`, `moved-survivor-is-heard`, `majority-behind-a-partition` | They pass since they ask less: a freeze with nothing erased. A recovered clone at its original's address still serves its own counts. |
| The five `reboot-*` scenarios | They pass since the crash became a planned reboot. For a crash, `recover-ends-waits` has the excuse. |
| `directory/stays_test.go` and ten tests of reforms, deleted | `continuity_test.go` and `clones-come-home` hold most. Two on strangers had no successor: see `recover-then-strangers-meet`. Two that were expected to fail went while their bug still showed: see `clone-asks-nodes-without-the-directory`. |
| `absence_test.go` | It no longer waits for the directory's version, rightly, since the handshake has the lineage. |
| The tests of plans in `adminclient`, and `sim/recover_test.go` | As strict, in package `recovery`. |
| `e2e`'s tests of folders and `recover`; `TestOneOfTwoClonesStops`, merged | As strict. They use clones, which is the harder case. |
| The simulator's seeds | Narrower in one way: no address changes after a recovery. The random stories have that. |
| `chaos` and the audit | As strict: no more writes are excused. They shorten the silence to 1 s, which is harsher. |
| Mutants of reforms and forks | Each rule that is left has a successor. This was read, and the mutants were not all run. |

**A story that the simulator cannot finish.** One random story ended with "n3 came up as n6". A staging clone of n1 had come home while n3 was down, and brought the
address of n3's clone. When n3 was later emptied, no member had its address on record, so it joined under a new id. That is what the directory should do with such an applicant,
but the simulator's machines keep their ids, so it stopped there. Nothing had been lost up to that point. It recurred in one story of 2,500, so the stories now empty no folder that is listed at another address.
