# An independent audit is repeated as Larch changes, and every run is kept on record

[The audits](../audit) judge [the promises](../docs/guarantees.md). This entry has their runs, the latest first.

## With format 11, on `2cdbc8b4`

Of 88 promises, 61 held, 22 held in part, two were broken and three were not checked. No answer was wrong and nothing was lost. Both broken ones are limits of time, on starved cores.
[Its own page](promises-with-format-11.md) has every run.

## The Python audit and power cuts, on `92bb1ede`

An independent review ran 11 of the audit's 19 scenarios, once each, with seed 1 and folders in memory. **It found no loss and no wrong count** in 1.29 million
linearizable answers. **But only five scenarios passed**: `contract`, `identity`, `clocks`, `churn` and `spills`. Five failed, and one was stopped.
Each ran under `--only`, so the least numbers of cases were not judged.

Three ran at a time, on 7 to 12 cores that other work kept at a load of 35 to 231. At the worst a node had under a tenth of a core,
and its threads waited about 30 s for each second that they ran.

| What failed | Load | Whose fault, and how we know |
|---|--:|---|
| `processes`: after an emptied disk, a long `RANGE` got only `TRYAGAIN` for 60 s | 170 | Probably the machine's. The cluster of `disks` stalled in the same minutes, and both recovered together. Later scans took about a second or less. |
| `disks`: catching up took 61 s, after all nodes had been paused | 175 | Probably the machine's. The cluster of `lapses`, between two faults, slowed down in the same minute. |
| `lapses` ended after 9 of its 12 faults: `larch verify` compared only 142 of 432 ranges in 180 s | to 231 | Probably the machine's. This and the next two rows fell in the worst minutes. |
| `upheavals` ended after 2 of its 9 faults: a `RANGE` had no answer for 60 s, and then the cluster was not whole in 60 s | to 231 | Probably the machine's. `larch status` said that three nodes were kept from running, and the fourth did not answer it. |
| `files`: 128 replies had a code that the audit does not allow | 180 | 127 were `ERR max number of clients reached`, within 19 s. These nodes have the [documented](../docs/operations.md#file-descriptors) limit of 147 clients, and the audit opens a new connection whenever a reply takes 1.5 s. The last is probably the same reply in a deep pipeline, whose calls are not saved. The check is unchanged. |
| `upheavals`: 93 violations of `many-holds` | | **The audit's**, in the 20 that it printed; the others were not saved. A `RESERVE` with a ttl under 4 s was sent again for 57 s, and rightly got `EXPIRED`. The check now allows that once the whole ttl has passed, and the hold must stay gone. It catches four new doctored records. |

`full-disks` was stopped for want of time, during the last of its eight faults, with no violation until then. Like `lapses` and `upheavals`, it had no final reading of every key.
**Not run:** `network`, `imports`, `crowds`, `holds`, `laggards`, `shuffled-imports`, `shelves` and `outgrown-disks`.
No failed scenario was run again, so the blame on the machine is not proven.

**`make power-loss` passed**, at a load of 140 to 180. One node had 16 cuts and 32,000 right answers. Three nodes had 21 cuts and 107,335.

## After time, recovery and carts were rebuilt

An independent review ran the recorder on builds from `fb78fa7a` to `aa0a0ab3`: all 43 trials, and all 63 faults in 80 rounds, with 3.1 million
linearizable answers. Most faults met only one shape. **No stock count was lost or applied twice.** But only two of the seven runs under load passed whole.
The machine had 32 cores and a load of 50 to 340, and many runs had the lowest priority.

| What failed | Whose fault, and how we know |
|---|---|
| `full-disks`: `STOCK.DEL` is refused after another program has filled every disk (P45) | **Larch's, and mended.** It failed four times of four, and 950f4fe passes. `da477e2a` kept two floors for the ends of holds, which on a small disk was more than the ballast leaves. It now keeps half a floor, and the unchanged trial passes. An independent check then flooded such disks with deletes on twelve connections: 100,029 were taken, the rest refused with 41 MiB left, and all 30,000 live holds could still be sold. |
| `storm-after-old-disk` with five replicas: seven ranges waited, with all nodes up (P40, P49) | **Larch's, and now a stated limit.** Two nodes were on old copies of files when the other three crashed. Staged by itself, it waits where 950f4fe serves. `recover --excuse` ended it, and lost nothing. |
| `reboot-after-empty-disk`: ranges waited | The known wait. The new trial `recover-after-new-disk` shows that its remedy works. |
| go-redis applied plain `INCR`s twice, or despite `TRYAGAIN`, on 50 keys in two runs (P29) | The stated limit for a node that stands still, in the four cases that the report printed. Replies then took 7 to 11 s, and nodes lost touch. We did not trace the other 46. |
| Answers later than 7 s in three runs (P42), and one healing of 60.9 s | Probably the machine: in one run all three nodes logged stalled disks. We guessed that a pipeline's waits add up. They do not: `pipelines-without-majority` is refused within 3.8 s. |
| Carts were refused in a calm, and sold late beside a dead node | Probably the machine, since a plain `STOCK.ADD` then averaged up to 4 s. Three later trials, with folders in memory, passed. |
| The new trials of availability, on the shared disk | The disk, at least in part: five separate clusters logged a stall within one second. With folders in memory, planned stops and replaced machines refused nothing. |
| One planned reboot of eight beside a dead node, in memory: a range waited 3.05 s, where the trial allows 3 | **Unexplained**, and the limit stands. Afterwards 24 reboots took 0.6 to 1.5 s, and 24 restarts 0.6 to 1.8 s. |
| `long-absences`: a woken node refused writes on its old connections for 2 s | The new judge's, since [the manual](../docs/time.md#the-gate) says so. It now allows that node 3 s, and has not been run since. Nothing else was refused in twelve minutes. |
| The new judge of the feed | Its own: it left scarce keys out of one side of a sum. Mended, it passed 737,000 cases. Cursors were trimmed only in runs with full disks. |

Two lost clusters came back by the manual alone, with each of 4,514 orders whole.

The Python audit found no violation in 13 of its 19 scenarios, each run alone, so its least numbers of cases were not judged.
`churn`, `laggards`, `shelves` and `outgrown-disks` were stopped unfinished. `spills` and `full-disks` were not run.

**The check was repeated on `3b6123e7`**, for seven minutes on four shared cores.

| Run | What it covered | Result |
|---|---|---|
| Seed 15, `3/3/default`, without tallies in bulk, on disk | 12 faults, with power cuts, and 461,351 linearizable answers | Passed |
| `carts-on-three` and `carts-on-five`, seed 5, in memory | 32 faults, 359,879 attempts, and the feed | Passed. Cursors were trimmed 47 times, which the judge excuses from the full disks on. |
| `planned-stops` and `lost-cluster`, seed 2, on disk | Six stops, and 3,184 orders | Passed |
| `full-disks`, on the same code | | **Failed**, as above |

## Before 950f4fe was released

The release has the product's code of `578a274`: later commits touched only tests, the simulator and documents. `3b779c7` lacks only [its one fix](bugs/recover-overlooks-hidden-node.md), to the plans of `larch recover`.
These checks shared one busy machine with 32 cores.

| Check | On | What it covered | Result |
|---|---|---|---|
| The audit, seed 279429 | `578a274` | 2,453,306 linearizable answers, 5,274 splits and 6,931 snapshots | Passed. The two scenarios of full disks, each run alone, found no violation. |
| `make soak` | `578a274` | An hour, with 932 faults, 3,960 splits and 4.4 million answers | Passed |
| `make full-size` and `make fuzz` | `578a274` | Four tests, and 16 fuzzers for 20 s each | Passed |
| `make demo` and `make test` | `578a274` | A fresh clone with empty caches, on two cores and without root | Passed, in 2 and 47 minutes |
| The simulator | `3b779c7` | 50,000 new seeds | Two failed: for [a mistake of its own](bugs/simulator-skips-handshake.md), and for [a wait that is a known issue](bugs/reboot-beside-new-learner.md) |
| `make mutants` | `3b779c7` | All 185 | All were caught |
| `make promises` and the recorder that it grew from, run by an independent review | `3b779c7` | Each in all six shapes, with 199 faults and 9.6 million answers between them, and all 33 trials. It left out a reboot after an empty disk, and it excuses or does not stage the other known issues | No answer was wrong. One trial failed, for [refused writes](bugs/long-pause-refuses-batches.md). A script that it reran found [a new token denied behind a cut](bugs/stale-pair-refuses-new-token.md). |
| The reproductions of independent reviews | `578a274` | 87 scripts, three times, with real losses of unsynced data among them | The same 81 passed each time. Five are known issues, and one can no longer bring about the stranded range that it begins with |
| Those of an earlier review | `578a274` | 13 scripts | 12 passed. One stops in its set-up, for [a refused write](bugs/start-refuses-new-connections.md). |
| `make test`, again and again | From `9e06380` on | Thirteen runs, most of them on busy cores | Four failed, for three tests that were wrong: [one of the transport](bugs/transport-test-starves.md), and [two that raced](bugs/two-more-tests-race.md). The five since all were mended passed. |

Wrong clocks on real machines and [faults on separate machines](../docs/faults.md) were last run on earlier builds. See also [what is known to be broken](../docs/known-issues.md).
Most of the independent attacks on the last fixes found something, so more bugs are likely, above all around copies of folders, `larch recover` and the dating of commands.

A pass is not a proof. Code that had passed the audit has since been shown to serve old counts from a file that was copied over an open one, to apply a write twice after a
short pause, and to do so after outages had set the cluster's time back. All three are mended.

## Since the serving path was rewritten

On `4e6cdf9` the audit, with seed 660771, failed two scenarios: for [a bug](bugs/new-disk-distrusts-its-cluster.md) and for [a mistake of its own](bugs/audit-reboots-nothing.md). Both passed once those were mended.
The soak passed there, with 935 faults. On `b66c1c0` four of 180 mutants survived, and each was given a test.

**The whole audit passed on `4f1d1d7`.** Independent reviews afterwards found [some seventy bugs](bugs/README.md) that it had missed.

| Check | What it covered | Result |
|---|---|---|
| The audit, seed 7, and its scenarios of full disks | All 17 scenarios: 2,122,410 linearizable answers, 10,209,507 about loaded rows, 5,001 splits, 6,226 snapshots and 16,705 compactions | Passed; the slowest recovery took 17.3 s. The two of full disks had no violation |
| The simulator | 20,000 new seeds, with the costly assertions on | All passed |
| The mutants, before the last change to the router | All 89 | All were caught |
| An independent attack on the Redis port, before the packages were regrouped | 163 faults, 11.3 million replies and 27,159 repeats | No wrong answer. Large requests waited for minutes behind stalled senders, which is now a stated limit |
| [Faults on separate machines](earlier-faults.md), under `larch bench`, mostly on that build or just before | Freezes, cuts, slow nodes and disks, kills, new addresses and 13 power losses, mostly at 110,000 commands a second | No wrong answer. Several goals for latency were missed |

The hour's soak, and wrong clocks on real machines, both passed on earlier builds. Neither has been repeated since rows were kept in files.

**On `8d5032a`**, 20,000 seeds passed. All 89 mutants were caught, one of them after its own text had been mended, since it no longer compiled. The audit, with seed 7, **failed** in five scenarios, each because a node's port was in use:
that VM gave outgoing connections ports from 16,384, as had happened once before. The audit and `larch dev` now draw theirs from below that (`d308fdd`), a change that an independent review checked. The seed stayed the same. A run on that commit was stopped when the router changed again.

**On `0b57636`** an independent audit ran the whole audit with seed 6, which passed: 2,028,110 linearizable answers, 6,919,555 about loaded rows, 5,200 splits and 6,844 snapshots. It did not run the scenarios of full disks.
The six programs with which earlier reviews had shown faults all passed. Its new attack was on the Redis port, and one of its checks failed: a large request waited far longer than 5 s behind senders that had stalled. That is not mended.

**The whole audit passed on `5dba77e`.**

| Check | What it covered | Result |
|---|---|---|
| The audit, seed 5, and its scenarios of full disks | All 17 scenarios: 2,219,540 linearizable answers, 11,321,251 about loaded rows, 5,127 splits, 6,208 snapshots and 15,430 compactions | Passed; the slowest recovery took 10.6 s. The two of full disks had no violation |
| Impatient callers, six runs: see below | 33.9 million answers, 2.1 million of them about values that change size; 143,565 writes refused with `TRYAGAIN`, and 10.5 million `UNKNOWN` | No wrong answer, and no refused write was applied |
| [Faults on separate machines](earlier-faults.md), under `larch bench` | Freezes, cuts, slow nodes and disks, kills, new addresses and 13 power losses, mostly at 110,000 commands a second | No wrong answer. Several goals for latency were missed |

**Impatient callers** was a program written for that audit, and is not in the repository. Through the Go client, 4,000 callers gave up after 20 µs to 2 s, by deadline or by cancelling, amid
bursts of 60,000 commands. Each addition was another power of four, so every count showed exactly which attempts had been applied, and how often. Values of up to 1 MiB named their writer.
Nodes were killed and paused, connections were reset, and ranges split. Five runs used TLS, and two of those were on separate machines whose links lost 1% of packets, duplicated 2% and reordered 5%.
In one of these two, five calls returned 1 to 3.3 s after their context had ended. That did not recur, and its cause was not found.

## Since rows were kept in files

The whole audit passed on `2941a7c`, `d293c58` and `b45aa65`. An audit of `e35a764`, earlier that day, had found a wrong answer, which is mended.

| Check | Commit | What it covered | Result |
|---|---|---|---|
| The audit, seed 4, and its scenarios of full disks | `2941a7c` | All 17 scenarios: 2,260,726 linearizable answers, 11,584,312 about loaded rows, 4,969 splits, 5,900 snapshots and 17,597 compactions | Passed; the slowest recovery took 14.6 s |
| 20,000 new seeds; 15,000 more, and the scenarios `churn`, `disks` and `upheavals` | `2941a7c`; `b08d218` | | All passed |
| The audit, seed 3, twice | `d293c58` | All 17 scenarios | Passed in a network namespace. Outside it, five scenarios failed: that VM's ephemeral ports overlap the audit's, and the logs that were read said that an address was in use |
| 20,000 new seeds, twice | `072f418`, `d293c58` | | Six failed, each through [a mistake of the simulator's](../internal/harness/sim/testdata/failed-seeds). Tracing them found that a damaged file could leave a node with its own id window, which is mended |
| All 89 mutants | `072f418` | | All were caught. The two of late look-ups are now caught by a unit test, and no longer by the simulator |
| [Power cuts on separate machines](earlier-faults.md#when-the-power-fails) | `072f418`, `e35a764` | 297 power losses | Nothing was lost |
| The audit, seed 2 | `b45aa65` | The 16 scenarios that it then had: 1,947,981 linearizable answers; 10,110,439 about loaded rows; 421,292 about crowded holds; 55,241 while 555 files were harmed; 4,409 splits, 4,892 snapshots, 9,488 compactions and 146 recoveries | Passed in 19 minutes; the slowest recovery took 11.0 s |
| `upheavals`, `full-disks` and `outgrown-disks`, once each | `b45aa65` | 401,015 linearizable answers, and 122,816 more that were known beforehand; 60,763 refused writes; 2,130 splits, 3,506 snapshots, 20,286 compactions and 26 recoveries | No violation; the slowest recovery took 14.3 s |
| `files` and `identity` again, each with a new check | `b45aa65` | An older file over an open one; a copy of a folder on the same machine | No violation |
| By hand, four trials | `b45aa65` | A leader's log segments were overwritten with its later ones or with a peer's, while it ran or was stopped, and a follower needed them | No wrong answer. Three times the node set its log aside; once it noticed nothing. Checksums were equal each time |
| The audit, seed 1 | `e35a764` | 15 scenarios; 1,865,865 linearizable answers | Passed |
| By hand | `e35a764` | An older run file was copied, in place, over one that the leader had open | **Wrong answers**: see below |

**The wrong answers on `e35a764`.** Each page carried its own checksum, so the older file's pages were sound, and they lay where the open file's index expected
them. The node served old counts as current, and added to them. Since `c758bf9` a page's checksum is kept in its run's index, so another run's page fails it, and
the node stops and is rebuilt. The audit's `files` had exchanged hundreds of files without showing this; `older-file` now makes the case on purpose.

`identity` failed once before these runs, through a fault of its own: it started the copy with the original's `--marks`, so a lock refused it, with another message than
the one expected. It now tries both cases. In `full-disks`, nodes exited while another program held the last byte, and could not start until it was freed.

Wrong clocks on real machines and the hour's soak have not been repeated since rows were kept in files.

## Before rows were kept in files

| Check | Commit | What it covered | Result |
|---|---|---|---|
| The audit, seed 1 | `d911721` | All 13 scenarios | Passed |
| The same | `dca16c5` | 2,190,280 linearizable answers; 26 million about loaded rows that were sold, deleted and loaded again; 972,366 refused writes; 523,229 answers about holds; 4,304 splits, 4,613 snapshots and 117 recoveries | **Failed** three checks: see below |
| Five of its scenarios, built without cgo | `2cfe63c` | `laggards`, `crowds`, `clocks`, `processes` and `shelves` | Four had no violation. **`shelves` did not finish**: after its ninth fault, `larch verify` ran for over three minutes on the overloaded cluster. Its nodes peaked at 501 MiB of 512. A first run of `processes` was spoiled when the shell that had started it hung up on a paused node |
| [The simulator](../docs/testing.md#the-simulator) | `7cd6f8b` | Seeds 20,000,000 to 20,100,007 | All passed. 86 had to be run again alone, because a leak in the simulator, since mended, had their processes killed for want of memory |
| Three independent reviews, with tests | to `76532af` | Removal, orphans, snapshots, splits and disk trust together; then also pages, spilled holds and five replicas | The first two found eleven bugs. The third found none that loses data or answers wrongly, and one that kept a full disk full. All are mended |

The failures on `dca16c5` were these:

- **`memory`, four times.** Nodes of 256 MiB reached 259 to 267, where the audit allows nothing over. Its binary had been built with cgo; the static one passed.
- **`range`, twice.** On an overloaded cluster, a `RANGE` over hundreds of ranges took longer than the 10 s that the audit gives an attempt. A scan now [reads small ranges at once](scans-and-verify.md).
- **`checksums`, once.** Under the same overload, `larch verify` had no checksum from one node within 60 s. Later ones were equal. Checksums gave way to all other work; those of `larch verify` [no longer do](scans-and-verify.md).

The audit ended the load of `shelves` early, after those failures. It also changed that scenario so that a scan without an answer fails `range` and lets the run go on; an independent check found that as strict.

## In the first round

These were all on `7c40c94`. Nothing failed or was run again, but for one seed of the simulator.

| Check | What it covered | Result |
|---|---|---|
| The audit, with seeds 1 and 6, and `5a6a639` as `--older` | 2,909,220 definite answers, and 2,685,201 more in deep pipelines; 6,792,159 to the crowds; 767,469 about crowded holds; 50,985 about large values; 129,656 repeats; 26 imports interfered with, and 1,102,800 reads that raced them; 135 hot splits; 196 recoveries | Passed; the slowest recovery took 11.7 s |
| [The soak](../docs/testing.md#larch-chaos): 60 minutes on five processes, seed 2158828579 | 900 faults, 3,646 splits and 71,302 snapshots; 4,826,330 operations judged | All kept; the slowest catch-up took 3.3 s |
| [Power cuts](separate-machines.md) on five two-core VMs, under `larch chaos --addr` | 58 cuts: 15 of one node, 21 of two, 22 of all five; 33 were followed by a loss of the mark, as at a reboot. 1,135,928 operations judged, and 4.6 million answers to `larch bench` | All kept; current 1.0 s after |
| Imports on the same VMs | 24 million shuffled rows in three files. All five nodes lost power 9 times meanwhile, and 8 times afterwards | The export equalled the files, and checksums were equal |
| [The simulator](../docs/testing.md#the-simulator) | Seeds 8,000,000 to 8,099,999 | 99,999 passed, and one failed: see below. The slowest recovery took 21.3 s |
| `make mutants` | 33 known bugs put back | All caught |
| `make full-size` | Four tests | Passed |

The independent audit ran all but the last three, whose counts are from our own runs.

In seed 8054669 a hold expired 3.2 s late. A node that had been told to stop during the faults did so 3 s after they had ended,
and it had the range's only replica; the simulator timed the hold as if the cluster had been healthy. It now counts the same limit from
such a restart (`be3492b`, which changes only the simulator), and the seed passes. The audit replayed it, agreed that the test was
wrong, and found the new one the same for every run without such a restart. The other seeds were not run again.

Not tried on this commit: wrong clocks, packet loss and slow or full disks on real machines (only in the simulator), sales from an
import through a power cut, and [120 machines](earlier-scale.md). The power cuts drop what was not synced, but tear no block.

## What earlier audits found

Every whole run before `7c40c94` passed but the first, in which `catch-up` failed twice with no wrong answer. That was put down to
the audit's own relay, one overloaded process, which was replaced by a process for each connection; the limit, the scenario and
the seed stayed as they were. Runs and trials by hand also turned up these, all since mended:

- `larch` altered arguments that were not UTF-8, so that two keys could share one count.
- `larch recover` could report success, and leave ranges waiting for a second run.
- Soon after all nodes had been killed, an import sent nothing for a minute, waiting for the whole cluster to even out.
- One connection got a reply that it had not asked for. A node that had not joined yet did write one
  ([the Redis port](redis-port.md)); that it was this reply is likely, not proven.

A pass is not a proof. The older file was served by code that had just passed the audit. The double application after a short pause, and another after outages had set the cluster's time back, were
also in code that it had passed. A review found the first and the simulator the second ([ids and time](ids-and-time.md)).

## Checks that have failed on real bugs

The checks were tried once on a real loss, made by forcing `larch recover` onto an old disk, and `linearizable` and `conserved` both failed.
The short pauses were tried on `e9c1a20`, which had passed the audit without them: it applied all 72 repeats twice that
waited through a pause of 0.4 of a window. Before rows were kept in files, three heavy scenarios were tried on builds with [a known bug](../internal/harness/mutants/bugs.go) put back:
`crowds` caught `read-without-leadership-check`, `holds` caught `holds-lost-in-split`, and `shuffled-imports` caught `load-leaves-cache-stale`.
`older-file` failed three runs of three on `e35a764`, and passed all three on `b45aa65`.
