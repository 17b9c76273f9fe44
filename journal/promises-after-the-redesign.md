# The promises, checked after the hot path was redesigned

Replication by rounds, installed saves, reads from the buffer pool, the division of memory, the Go client's path and the gRPC server were all new.
An independent review ran [the recorder](../audit/promises) on `a8998d55`. It saw no lost write, no wrong answer and no crash.
One load run of four failed, by [a wait that is older than the redesign](#the-run-that-failed).

## What the recorder lacked

A node has a period only above 16,000 commands a second, and installs saves only above 2,000 writes. The recorder did not say whether either had happened,
and had no trial with more rows than memory. It now has `--rush`, a report from the nodes' metrics, and two trials of a full pool. No earlier judge was changed.

The mutant `new-leader-shows-saved-rows` was caught at the first kill, and in that run only by the callers of `--rush`. The older callers caught `write-is-not-published` in 4 s.
`published-rows-outlast-save` raised no alarm in two runs of 35 and 45 s, which were stopped before their histories were judged.

## Load runs

Each had ten cores for about four minutes. *Forced* is `--tune install-node-rate=0 --tune install-range-rate=1 --tune busy-rate=1`.
Most cases of P11 are answers to the callers of `--rush`. The history counts a scan once for each key.

| Shape, seed, `--rush` | Faults | Answers in the history: Redis / Go / gRPC | Additions to tallies | Cases of P11 | Saves installed | Samples with a period | Verdict |
|---|--:|--:|--:|--:|--:|--:|---|
| `3/3/default`, 15, 12 | 9 | 375,261 / 87,869 / 101,498 | 1,818,720 | 22,820,617 | 30,814 | 73% | kept |
| `5/3/default`, 5, 12 | 7 | 352,731 / 92,864 / 64,792 | 1,295,808 | 8,638,824 | 21,006 | 51% | kept |
| `3/3/tiny`, 7, 6; forced, chosen faults | 10 | 262,775 / 61,406 / 64,585 | 1,249,813 | 7,551,844 | 303,053 | 99% | kept |
| `5/5/tiny`, 4, 4; forced, TLS, on tmpfs | 8 | 220,718 / 60,091 / 42,728 | 899,520 | 1,927,278 | not read | not read | **failed** |

Three more runs, on commits of the preceding quarter of an hour, kept every promise through 21 faults, power cuts among them. No run's metrics showed a disputed save.

## The run that failed

In `storm-after-old-disk`, n1 and n2 came back on old copies just as n4's machine crashed. Seven seconds later n3's did too. All 329 ranges stopped, and so every token was refused.
The recorder's judges of catching up within 60 s failed (P12, P40, P49). After about 90 s the review ran `larch recover --excuse`, as `larch status` advised.
The cluster was whole 18 s later, and the record shows nothing lost.

Three replicas that cannot prove their disks could be the only ones that had some write, so the wait is the safe course. A script with just two old copies and one crash
stops `9e576c27` in the same way, and the same command ends it. The manual said that it takes all the other three to crash; it now says that one is enough.
The fault and its judges are unchanged, so they can fail again on five replicas. The run was not repeated.

On the way, `recover --excuse` printed "This cannot be mended now" for two ranges, and then mended them in the same run. That message was not traced.

## Trials

44 of the 45 passed. The two of carts had 16 faults each.

- The four trials of availability ran at the defaults, on disk and on cores of their own: planned stops, replaced machines, and reboots beside a dead node among three and five.
- Those of a full pool and of followers far behind were not forced. All the others were. All but those four and `carts-on-three` kept their data on tmpfs, where a sync costs nothing.

| With a full pool | `--memory` | Highest peak | Bound |
|---|--:|--:|--:|
| One node, 600 MiB of rows, 300 callers with large values | 512 MiB | 496 | 563 |
| Three nodes, 400 MiB of rows, the same callers | 256 MiB | 253 | 281 |
| One node, 380 MiB of rows, 500 messages of 3 MB that small calls pin | 512 MiB | 483 | 563 |

**A wrong guess.** The new trial first required a pool of a quarter of `--memory`, as proof that it was full, and failed with 51 MiB of 256. But such a node's own share is 32 MiB,
so that pool had borrowed. The trial of three now requires more than 32 MiB. Both trials now look at every node, and require a peak above 80% of `--memory`. The bound on memory never changed.

## Three old bugs

Their reproductions spoke the old stream format, and were ported. None of the bugs has returned.

| Bug | Now |
|---|---|
| Values that imitate the log's batches | No node set its log aside, and all 20 writes were there. |
| Small calls that pin large messages | A node of 512 MiB reached 351. |
| A revoked token that blocks large writes | All seven connections were closed within 35 s, and a write of 100 KB took 0.1 s. |

## Not covered

The trial `long-absences`, any run longer than six minutes, `5/5/default`, nodes of more than 512 MiB or two cores, the upgrade (P69), and [what the recorder cannot see](../audit/promises/README.md#what-it-cannot-see).
The load runs met 46 of the 63 kinds of fault, 32 of them on this commit. They left out `cannot-dial`, `empty-disk`, `forgotten-mount`, `import`, `long-absence`, `narrow-links`, `new-addresses`, `old-disk`,
`old-disk-with-its-mark`, `reboot-after-empty-disk`, `reboot-in-turn`, `reboot-while-away`, `restart`, `sleep-through-outage`, `slow-disks`, `storm` and `suspended-in-turn`.
