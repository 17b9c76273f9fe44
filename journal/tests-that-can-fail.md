# Known bugs are put back, to prove that the tests can fail

## The problem

The simulator, the fault runs and the demo all passed on the day that the core was written. That shows little
unless they would fail on a wrong core. So the core was audited independently, line by line, and known bugs were put back.

## What the audit found

| Bug | Harm | How it is held now |
|---|---|---|
| Recovery lost the term of a log's base, if everything after it had been overwritten and the older segments were gone. | The replica would take its log for a deposed leader's, and discard acknowledged entries. | The log's model test failed on it at its first run. |
| A witness vouched while a committed change of members was still unapplied, and so showed an old descriptor. | A replica on an old disk never asked the new member. A scenario lost an acknowledged write: 1 where 11 was due. | Scenario `old-disk-new-members` |
| A crash between flushing a replica's removal and erasing it left no tombstone. | The replica could return without its votes. | Scenario `tombstone` |
| A removed child's waiting log was dropped with a tombstone only in memory, and a split never looked at tombstones. | The same. | Argued, not reproduced. |
| A late snapshot offer could restart the receiver while the sender went on, each keeping the other from timing out. | That follower would never catch up. | Argued, not reproduced. |

Each needs three or four unlikely things at once, and no seed had been seen to fail on any.

## Mutants

A bug is a few textual edits, given to the compiler by `-overlay`. Switches behind a build tag would have left the
bugs in the code that people read; patch files break whenever a neighbouring line moves. Short anchors survived the
rewriting of holds and rows for speed, and a test says at once when one no longer applies.

All 29 are caught: 28 by scenarios, and one by a test of package `state`. Not all were at first.

- The scenarios for a split crashed at each step with nothing flushed, so a half-saved split would have been forgotten
  along with the rest. `failure-3-split-flushed` was added, and is the only scenario that catches either mutant of that kind.
- A replica that runs on an unflushed snapshot survived, because the node recovers by asking for another.
  `snapshot-crash` now looks before it can.
- The lost tombstone survived twice. The story killed the node before the end of its old log was synced, and the
  log that came back stood in for the tombstone.

Seeds are much weaker than stories at this. Of nine mutants given 200 seeds each:

| Mutant | A seed that caught it |
|---|---|
| `purge-swallows-a-sync`, `trim-to-undurable-index` | 1 |
| `ids-lost-in-split` | 2 |
| `term-survives-snapshot`, `answer-before-sync`, `voter-skips-vouching` | 6 |
| `index-saved-before-split` | 152 |
| `early-vote`, `read-without-leadership-check` | none |

## The three failures at full size

`make full-size` took 8 min 38 s: four clusters of three processes at once, on a machine that was heavily loaded with other work.
Every add is checked against the exact count that it must return.

| Test | Outcome | Adds | Slowest |
|---|---|---|---|
| A snapshot over queued entries | The follower had applied 243 of 245, and the range was at 204,793 in a later term. One snapshot; healthy 87 ms after its apply worker went on. | 834,016 | 1.7 s |
| Purges on a slow disk | 500 replicas a node, each trimmed beyond entry 10,000, at 5 ms a sync or rename. Each node's disk was also stopped once. | 6,618,281 | 2.3 s |
| A split at each step | Four steps, each paused and each killed, with a flush in between. Each happened once. | 78,557 | 0.2 s |
| Many splits | 5,000, with 50 kills in the middle of one. The ranges start at exactly those keys. | 90,155 | 3.4 s |

The first run of the second test failed, and the test was wrong. It required that a node whose disk has stopped
goes on hearing of commits indefinitely. Measured, its commit index stops exactly 256 entries past its disk, which
is raft's limit on unacknowledged appends; and in the ranges that it had led, a new leader's probes move it no further.
The check now requires ten more commits in every range whose term is unchanged, and that the node gives up every range that it led.
