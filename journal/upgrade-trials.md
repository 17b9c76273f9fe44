# Try each upgrade with the real releases, against an exact ledger

## The problem

`make test` rolls only a made-up next format, and opens a few small folders. Format 11 changes how carts are applied and stored, so the carts that matter
are those which one release makes and another ends. An independent review tried that with real builds of 950f4fe, d5ea168d and 1b15e70e, going by the manual.

## The method

Two or three callers each own their keys, and so know the one right answer to each command. They reserve, change, extend, sell in part, commit and release
carts of up to 60 lines, in one range and across ranges. They also transfer, force shortfalls, keep single holds, race commits against expiries, and use the
removed `ReserveCart`. About a sixth of their commands are repeats or latecomers, drawn mostly from the oldest. Each batch goes by Redis or by an old or a new Go client, at random,
and whatever is undecided goes again by another.

After each stage the callers stand still. Then `larch verify` must pass, and every count, open cart and listing of holds must equal the ledger. One cursor, which the old release
gave out, must have every key's events in an unbroken chain, with the ledger's sum under each id. At the end it is read again from its start.

For `restore --to`, the callers save their ledgers with a batch in hand, and the chosen time falls a few milliseconds after they send it. They then send that batch to the
restored cluster, and go on. So the cut meets carts that are under way, and the answers stay exact.

[The scripts](patches/upgrade-trials.patch) are not part of the tests: they need the old releases' builds, and take minutes each. All ran on one crowded machine, so their times mean little.

## The trials

No trial lost a write or gave a wrong answer.

| From | Trial | Runs |
|---|---|---|
| 1b15e70e | Roll forward and back; forward again with kills, wiped disks and kills of all; finalize under traffic; a rule; regions. About 260,000 commands a run. The slowest batch, with its retries, took 2.9 s. | Three nodes with TLS and tokens; three, all killed as they finalized; five with TLS, one paused and killed as they finalized |
| | All three old builds are started on finalized folders, one stopped and one killed. Each exits, and every file keeps its checksum. | In each of those runs |
| | 20 million rows and 250,000 open carts, at the default sizes, on a disk. Finalizing took 1.4 s, and rules then merged 537 ranges into 12 in 20 s. Every cart was sold, and every row compared. | One |
| | Five replicas, with each binary changed over a reboot, and a node added and one removed before going back | One |
| | One replica | Three nodes, and one |
| | Carts of 256 keys of 1 KiB, 12,000 carts on one key, a ttl of 90 days, a folder of `larch dev` | One |
| | A cluster that 1b15e70e had restored | One |
| | A recovery of a lost majority that had no write of its own: by 1b15e70e, by this build before finalizing, and after it by either | One each |
| | The old `larch` stays in use: it backs up, follows, verifies, mends, imports and undoes. It works or is refused. | Two |
| | 1b15e70e's own `larch chaos --next-binary`, with an id window of 12 s: 53 faults, 173 splits and 66 merges. It failed only for 1,313 refusals of new names with `#hold=`, which are meant. | One |
| d5ea168d | Roll to 1b15e70e and, without finalizing, on to this build, back and on | One |
| | A cluster that it had recovered | One |
| Each release | All nodes stop under traffic, and start on this build. Imports stay recorded, and tokens stay valid or revoked. Then finalize, set a rule and rebuild a node. | SIGTERM and SIGKILL, one of them with TLS |
| d5ea168d, 1b15e70e | Restores of a plain backup, and of a followed one to times before the upgrade, after it, and after finalizing. The new build had taken over the following. | 28 |

The first half of these ran on 9d16ade5, and the rest on f602204b5.

## What was found

| Finding | What was done |
|---|---|
| The tests never opened a folder of format 9 or 10 as an upgrade does. An unpacked folder knows that it is a copy, so the harness first ran `larch recover --new-cluster`. A new test of `larch undo` showed it, by being refused. | The tests take the anchor out of the labels. They passed without any other change. |
| Only format 8 had a stopped cluster with tokens and an import, and no archive had a cart under way. | Formats 9 and 10 have both now. |
| After an upgrade from 950f4fe, `larch status` said that "the older build" could be put back. That build refuses the folders. | It names format 10. 1b15e70e does open them. |
| 144 of the 437 links in the archive's documents were dead, and it had no `larch.proto`. | The archive has the committed source, which adds 6.5 MB to 29. Links to a website would need one to be published. |
| 1b15e70e's `larch backup --follow` goes on after finalizing, without a warning. Its backup restores exactly, but has no rules, and that release refuses to take a new base. | Nothing. The changelog has it restarted first. |
| A `STOCK.RESERVE` that format 10 refused with `CONFLICT`, because a cart had its name, is granted if it is repeated after finalizing. | Nothing. From format 11 the two have separate names. |
| After a recovery, `larch verify` counts each release of an unknown cart among the carts whose writes it "has lost". Those got `STALE`, and had sold nothing. | Nothing. |

## Installing

From a fresh clone with only Go and make on the `PATH`, `make build`, each `larch` command of the README and `make demo` did as it says. So did its Redis and Python examples, given those tools.
The amd64 archive ran the demo in another folder, with an empty environment but for `TMPDIR`. The wheel and the npm tarball were installed there, and ran the examples' checkouts.

`make test` was begun once in such a clone, with a C compiler, cold caches, and not as root. The machine's load was 170 to 360 on 32 cores, and the run was stopped after 27 minutes.
By then 202 runs of packages had passed, eight were cut short, and the linters and the racing nodes had not begun. `make test-sdk` passed by itself, skipping all of Python and TypeScript.
Twelve other tests were skipped for want of promtool, curl, Chromium, HAProxy, redis-py or redis-benchmark. Two tests failed, and were not run again. Both seem to depend on the machine's speed:

| Test | How it failed |
|---|---|
| `TestAFloodOfLargeValuesIsSlowedAndFitsInMemory` | In one round 130 of 3,000 reads were served, and 52 were refused hastily, where it allows a tenth of those served. |
| `TestCartsPassACorrectStore/long` | None of its 192 carts was committed. 102 were released, and 90 expired. No answer was wrong. |

## What we got wrong

The first ledger expected `OK` for the release of an unknown cart after a recovery, and the first script waited for a rule's merges just after one. [The manual](../docs/recovery.md#carts-after-a-recovery)
says that the first is `STALE`, and that the second takes a quarter of an hour. Trials with a recovery now send no such release, skip no version, and set no rule.

## Not tried

Several machines, real power cuts during an upgrade, gRPC callers, backups in S3, a recovery that really loses writes between two releases, and a cluster at its peak rate.
950f4fe has no backups, carts or history.

## Refusals across the switch to format 12

Format 10 refused some reserves without a record, and format 11 granted their repeats. We looked for the same between 11 and 12. By reading, each rule that changes either refuses more, or decides something that is recorded.

Three nodes of 377cd68f then took 3,640 random stock and cart commands on three ranges. The 2,411 that were refused, in 42 pairs of command and code, were repeated before a roll, and again after finalizing.
Finalizing granted none, and changed no count. One commit went from `CONFLICT` back to its first answer, `MISMATCH`, as format 12 means it to.
