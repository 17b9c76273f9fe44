# The Python audit is gone, and the two Go runners share one catalogue of faults

## The problem

Three programs harmed real clusters, each with faults, callers and a model of its own: `larch chaos`, the recorder in `audit/promises`, and a Python audit
with two Go programs beside it. An independent review counted 7,082, 8,575 and about 4,700 lines. No make target ran the Python audit. At its last outing
[only five of eleven scenarios passed](audits.md), mostly because Python could not keep up on a busy machine. A kill, an old disk and a forgotten mount were each written three times,
and faults of regions were about to be written three times more.

## The catalogue

| Option | Why not, or why |
|---|---|
| One runner, with one judge | The two models were written apart, and each has caught what the other missed. |
| One list of named faults, which both runners deal from | A name would have to fix its victims and its length. But chaos overlaps faults of at most 5 s on a busy leader, and the recorder runs one long fault on a minority and judges service during it. One of them would have lost something. |
| Move the recorder onto `devcluster` and its proxies | It would lose time namespaces, real packet loss, and the group ids by which its firewall knows a node. Chaos, in turn, must run without root. |
| **A fault says only what is done. The runner gives the victims, a `Meanwhile`, and a `Lab` that reaches its processes** | Chosen. `kill`, `kill-leader`, `kill-all` and `kill-majority` are one method. |

That leaves room for what comes next. A region that is killed, frozen or cut off, one way or both, is `Kill`, `Pause`, `Partition`, `Deafen` or `Mute` with the region's nodes as
victims. Loss and jitter are fields to add to `Impairment`, beside `Delay`, for the relay in `chaos/links` to honour. The recorder's firewall cannot delay, and says so.
`larch bench --fault` needs a `Lab` over `devcluster`, and a `Meanwhile` that waits for its fixed time.

Where the two runners' versions differed, the catalogue does what either did:

- An emptied disk comes with a reboot half the time, in chaos too. A forgotten mount may have its reboot before or after.
- An old disk is copied while its node is paused. Chaos used to kill the node for that, which leaves the same files.
- A deposed leader sleeps for 1.5 to 4 s, where chaos had a fixed 2.5 s.
- The recorder's irregular `stutter` is now `flicker`, with the Python audit's pauses of a millisecond among its own. Both runners have it, the even `stutter`, `starve` and `false-starts`.

Not in the catalogue: faults that need root, and those that are made of one runner's own traffic or verbs. So each runner still has its own sale, its own strike
during a split or a merge, and its own upgrade, change of replicas and removal of a node. In those the steps and the judging are the same lines.

## What replaced each scenario

The ports are trials of the recorder, and not tests in `e2e`, so `make test` is no longer for them. Each bug below was built into `larch`, and the successor was run against it once.
A name in code is one of [the mutants](../internal/harness/mutants); the other bugs were edits of a line or two. **The Python scenarios were not run against the same bugs.**
Each bug is of the kind that its scenario was written to find, which is weaker than showing that both catch it. One bug for a scenario does not prove every check in it.

| Scenario | Successor, in the recorder unless named | Bug put in | What the successor saw |
|---|---|---|---|
| `processes` | Faults `kill`, `pause`, `kill-all` and their kin | `ids-lost-in-split` | A load applied again, and a node exited. Both came before the first fault |
| `network` | `cut`, `deaf`, `mute`, `one-link`, `wake-deposed` | `read-without-leadership-check` | A stale list of holds |
| `crowds` | The same, with `--hot`, `--rush` and `sale` | The same bug | The same run, which had none of those three |
| `disks` | `old-disk-witness-away`, `reboot-while-away`, trial `recover-intact-disk` | `voter-skips-recovery` | Lost counts and carts |
| `churn` | `storm`, `false-starts`, `long-absence` | `trim-to-undurable-index` | Four ranges took no write after a storm |
| `clocks` | `short-pauses`, `backlog`, new `sleep-through-long-outage` | `ticks-come-too-fast` | Ids were forgotten within the window. **No bug in the dating of held-up commands was caught:** see below |
| `lapses` | The callers with quiet products and idle holds | `extension-ignored` | A hold ended early |
| `identity` | `forgotten-mount`; in `e2e`, the tests of folders, cluster ids, the window and revocation | `empty-folder-succeeds-at-once` | Fourteen ranges never served again. The `e2e` tests were not tried |
| `contract` | Trials `replies`, `verbs` and `roles`; the tests of commands and input in `e2e`, and the new `TestAnAnswerStandsThoughItsKeyChangesKindOrCount` | `wrongtype-forgotten` | The new test failed. `replies` had passed it |
| `formats` | Trial `other-format` | Any format is opened | The node ran, and changed the folder |
| `imports` | New trial `imports-under-faults` | Each block of an import has a new id | 18 sales were undone |
| `shuffled-imports` | The same | `load-leaves-published-row-stale` | An old count was read after the import |
| `holds`, `spills` | New trial `spilled-holds` | `indexed-hold-never-expires` | Overdue holds still counted |
| `laggards` | New trial `laggards` | The log keeps 512 MiB in memory | A node of 256 MiB reached 455 |
| `shelves` | New trial `shelves` | `partial-merge-drops-deletions` | A deleted row came back |
| `files` | New trials `older-file` and `damaged-runs` | Pages' checksums are ignored | `older-file` was served an old count. `damaged-runs` found the real bug below |
| `upheavals` | New trial `upheavals` | `ids-lost-in-split` | A repeat counted twice. **No bug of restarts was caught** |
| `full-disks` | Trial `full-disks`, and the new `cramped-disks` | The ballast is never given up | `full-disks` had a delete refused. **`cramped-disks` passed it** |
| `outgrown-disks` | New trial `outgrown-disks` | No reserve is kept | Reads had no answer for three minutes |

| Staged script | Successor | Bug put in, which it caught |
|---|---|---|
| `power-loss` | New trials `power-loss-on-one` and `power-loss-on-three` | `file-named-before-sync`, on one node |
| `import-forgets-refused-rows` | `TestEveryRunNamesTheRowsThatAnEarlierOneDidNotSet` | A run ignores the problems on record |
| `recover-cannot-free-stranded` | Scenarios `learner-has-best-log` and `recover-frees-stranded` | `voters-wait-for-a-learner`, by the first |
| `recover-then-heal-erases-range` | Scenario `recover-then-heal` | `lineage-is-taken-from-a-peer` |
| `repeat-behind-full-socket` | Scenario `gates`, and the fault `backlog` | `unread-socket-counts-as-attended`, by the scenario alone |
| `revoked-token-blocks-large-writes` | `TestAStreamWhoseTokenIsRevokedIsClosed` | A revoked connection stays open |
| `small-calls-pin-large-messages` | `TestAMessageIsClaimedForAsLongAsACallLiesInIt` | A message that a call lies in is not counted |
| `value-poisons-log` | `TestNoValuePassesForABatchOfTheLog` | `log-salted-with-disk-id` |
| `relay-starves` | None: it tested the Python audit's own relay | |

Lost with the Python audit: its model, which was a third opinion; and its table of several hundred scripted replies, of which only the part that nothing else had was ported.
`crowds` had 340 callers on 96 counts, and `shelves` had impatient callers on its million rows. Their successors have those callers and those rows, but not in one run.

## What failed on the way

Many bugs survived a successor's single run, and the table has the next one that was tried. The guess was that a mutant which a scenario of the simulator catches would also show on
real processes within a minute. Often it does not, because it needs a narrow race, or another defence hides it. The mutants among them are all on record as caught by `make mutants`.

| Successor | Passed with |
|---|---|
| `short-pauses`, `backlog`, `late-commit`, `long-pause`, in runs of under a minute | `input-gets-latest-tick`, `horizon-refuses-nothing`, `unread-socket-counts-as-attended`, and an edit that defeats both the gate and the horizon. A weaker form of that edit gave only early `STALE`s, and passed the two tests of held-up repeats in `e2e` |
| `upheavals` | `file-deleted-before-flush`, `snapshot-counts-unflushed`, `trim-to-undurable-index` |
| `storm`, `long-absence` | `term-survives-snapshot` |
| The callers with idle holds | `overdue-hold-shown`, `holds-lost-in-split` |
| `laggards` | `ring-serves-overwritten-bytes` |
| `outgrown-disks` | Deletes are refused on a full disk. Filling the disks again just before the deletes did not change that. Perhaps trimming the log gives enough room back |

So for the dating of held-up commands, and for crashes around a flush, the evidence is the simulator's and not that of real processes.

Two checks of the Python audit had stopped seeing anything, which only putting bugs back showed:

- `older-file` passed with the pages' checksums turned off. A leader now loads small files wholly into memory, so the harmed file was never read. The trial has 50 MB of rows on
  nodes of 128 MiB, and fails unless the leader meets the harm.
- `damage-named` looked at the log only if a node had set its folder aside, which a damaged file of rows no longer causes. Asked of every rebuild, it found that
  a node did not name a damaged file that it met while starting. It does now.

`shelves` at first saw no compaction in 40 s, with trees of 256 KiB, and failed for that. It has 16 KiB.

**One check is narrower for one new fault.** In its first run, `sleep-through-long-outage` got 292 `STALE`s for writes that were younger than the window, all from the node that had just woken.
P31 forbids that, but [the manual](../docs/time.md) says that a node which stood still for a whole window may answer so, and no count was wrong. The recorder now allows it for commands
that are sent during that fault, and nowhere else.

**That fault can still fail, and the bug is open.** In its second run two gRPC writes, sent within a second after the node had woken, got `STALE` within 20 ms. The manual does not allow that,
so the check stands. No count was wrong. The cause was not traced.