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

TABLE

Lost with the Python audit: its model, which was a third opinion; and its table of several hundred scripted replies, of which only the part that nothing else had was ported.
`crowds` had 340 callers on 96 counts, and `shelves` had impatient callers on its million rows. Their successors have those callers and those rows, but not in one run.

## What failed on the way

SURVIVORS

Two checks of the Python audit had stopped seeing anything, which only putting bugs back showed:

- `older-file` passed with the pages' checksums turned off. A leader now loads small files wholly into memory, so the harmed file was never read. The trial has 50 MB of rows on
  nodes of 128 MiB, and fails unless the leader meets the harm.
- `damage-named` looked at the log only if a node had set its folder aside, which a damaged file of rows no longer causes. Asked of every rebuild, it found that
  a node did not name a damaged file that it met while starting. It does now.

Two of the new trials were too weak at first. `shelves` saw no compaction in 40 s with trees of 256 KiB, and has 16 KiB. `outgrown-disks` passed a build that refuses deletes on a full disk,
probably because the restart before the deletes gave room back. It now fills the disks again first.
