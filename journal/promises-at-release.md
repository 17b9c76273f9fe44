# The promises, checked on the code that is released

> Figures and changes after `d5ea168d` on this page are of code that did not land: see [the patch](patches/unlanded-speed-work.patch).

An independent review ran [the recorder](../audit/promises) on `a124f0c3`, after the last changes to admission, the leader's fast path and healing.
**It saw no lost write, no wrong answer and no crash.** One load run of seven failed, for one late call. No run was repeated.

| Shape, seed and flags | Folders | Faults | Answers in the history | Cases of P11 | Writes to hot keys | Verdict |
|---|---|--:|--:|--:|--:|---|
| `3/3/default`, 2103, `--rush 12 --hot 4` | disk | 13 | 477,037 | 18,356,692 | 5,451,000 | kept |
| `5/3/default`, 2105, `--tls --rush 6 --hot 2` | memory | 9 | 990,274 | 16,475,144 | 4,472,000 | **failed** |
| `3/3/tiny`, 2101, `--hot 1` | disk | 11 | 726,593 | 2,288,580 | 1,909,500 | kept |
| `3/3/tiny`, 2107, `--tls` | disk | 13 | 561,436 | 320,366 | | kept |
| `3/3/tiny`, 2113, `--rush 2` | memory | 9 | 596,465 | 4,709,508 | | kept |
| `5/3/tiny`, 2102, `--bulk 2` | memory | 8 | 1,262,629 | 667,191 | | kept |
| `5/5/default`, 2100, `--bulk 2` | memory | 7 | 500,774 | 260,281 | | kept |

They shared out 66 of the 68 kinds of fault, so most kinds met one shape, once. The cluster was whole within 27 s of each.

**All 52 trials passed**, with seed 2101. Between runs and trials, each of [the 71 promises](../audit/promises/promises.md) had cases.
The trials include carts and their feed through 36 faults, two restores, eight uses of `larch recover`, merges, upgrades, changes of replicas, tokens, and availability at the defaults.
In `last-release`, a cluster of 950f4fe was killed under load, and this build had every delivery from its folders, and the ids that were tried again. That trial stores no holds or plain values.

## The run that failed

After `reset-links`, one gRPC call ended `UNKNOWN` after 10.7 s, which breaks P42. It was one of that run's 1,107,414 cases.
The recorder's gRPC connections to two nodes each had no answer for just over 15 s, while that call's node answered 6,856 Redis commands.

The cause appears to be the judge's. The firewall resets only a packet's sender. If that is the server during a handshake, the library waits for its TCP keepalive, and sends no call meanwhile.
Staged with grpc-go's own server and no Larch, a call failed so after 15.06 s. We have no capture of the run's packets, so this is an inference. The judge is unchanged, and can fail so again.

## Not covered

- The fault `import` was not reached in time, so no interrupted import was judged (P55). `reboot-after-empty-disk` was left out for its documented wait; the trial of its remedy passed.
- Most trials kept their folders in memory, where a sync costs nothing. Other work kept the machine's load between 56 and 270.
- Cursors were trimmed 177 times, all around the full disks. From there on the judge excuses that.
- Availability was judged only under light load, so [refusals at a busy node's planned stop](../docs/known-issues.md#open-bugs) stand. See also [what the recorder cannot see](../audit/promises/README.md#what-it-cannot-see).

## The Python audit

Five scenarios had [failed on a starved machine](audits.md#the-python-audit-and-power-cuts-on-92bb1ede). Each ran once on this build, with the same seed and cores to spare.
`processes`, `disks`, `files` and `lapses` had no violation, and recovered within 6.5 s. That supports the blame on the machine, though the build differs too.
Each ran under `--only`, which sees too few cases for a whole pass. `upheavals` was stopped for want of time, and has no verdict. The other 14 were not run.
