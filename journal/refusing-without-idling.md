# A node refuses only while it has other work, and a busy range returns to its fast path

> These changes landed later, with [new figures](bugs/busy-stop-refuses.md).

**The problem.** A cluster that fell behind answered far less than it could hold: [221,000 to 410,000 commands a second](three-times-the-rate.md) where it had held 1,050,000.
So a boot or a planned stop at peak became [seconds of refusals](faults-at-peak.md). We found two causes and mended both.
**Refusals are fewer, and the goals are still missed:** a planned stop can fail commands, and no trial here shows a return to a p99 of 20 ms.

## First cause: the limit followed a wait that refusing does not shorten

Admission shrank the calls under way for as long as tasks waited over 18 ms, down to 256. But tasks also wait behind a catch-up, behind followers' work, behind a round's fixed costs,
and for a processor that another process has. A call takes about 8 ms however few there are, so 256 of them make 32,000 a second.
We read every node's metrics each second:

| The old build | Calls under way, in one sample | Admitted/s | Refused/s | CPU |
|---|--:|--:|--:|--:|
| A one-core node in an overload | 2,413 | 115,000 | 15,000 | 0.83 |
| The same node, as the overload ended | 158 | 35,000 | 43,000 | 0.68 |
| A two-core node, as its neighbour booted | 1,156 | 175,000 | 0 | 1.82 |
| Two seconds later | 722 | 68,000 | 117,000 | 1.65 |

One limit was steering two queues. Most of an overload waits in the sockets, and the limit reached that queue only by starving the node. Each queue now has [a bound of its own](../internal/multiraft/admission/limit.go).
Both are in force only while tasks wait too long, as before.

- **Calls under way** may always amount to 60 ms of the node's recent rate. A standing queue in the pools that wait for the disk is taken off that, since a few cold reads can be much work.
- **Unread input** is served for a time from when the node counts it, and the rest is refused. That time shrinks from 500 ms to 25. A pause before the count does not use it up,
  and a connection without a backlog is not refused for another's. If the wait for a turn stands above that time too, the node admits only 256 calls until it has fallen.

[A model](../internal/multiraft/admission/goodput_test.go) has a node with 7 ms of other work in each round, which is offered 45% of its capacity. The old rule served 13%, and the new one refuses nothing.

## Second cause: a busy range stayed with raft

A leader enters its fast path only with nothing uncommitted, but raft keeps two entries in flight. So a range whose writes come faster than its commits seldom got back, and every election
or heartbeat ends the fast path. The slower the commits, the more ranges stayed on the dearer path. If one did get back, the slower follower's answer to raft's last entry ended the fast path again.

In a range with four entries or more between two ticks, writes now wait for that one commit, and an acknowledgement of committed entries is only noted.
In [a test](../internal/multiraft/replica/reentry_test.go) with syncs of 8 ms, the fast path's share after one heartbeat went from 0% to over 90%. On real nodes with quick syncs it matters less.
In five seconds of a boot, raft made 6 to 20% of one node's entries without this, and 2 to 7% with it, but 19% in the sixth.

## The runs

All ran on one 32-core VM whose other cores were compiling and testing, with the shop's traffic at a time scale of 60. Without a fault, a second's p99 was mostly 30 ms or more.
"Before" is d5ea168. The builds took turns, and a cell has one figure for each run. No answer was wrong.

| Two-core nodes, 1 million rows, 200 ranges, 380,000/s | Before | Admission alone | Both |
|---|---|---|---|
| Commands given up at a power cut | 42,000, 0, 121,000 | 2,000, 2,000, 16,000 | 0, 18,000, 0 |
| Given up at the boot, 5 s later | 284,000, 320,000, 344,000 | 66,000, 111,000, 117,000 | 0, 135,000, 0 |
| The slowest command then, s | 4.1, 4.7, 4.8 | 3.0, 4.3, 4.7 | 0.7, 4.2, 0.5 |

| One-core nodes, offered three times their load for 6 to 12 s | Answered/s, before | After | Attempts timed out, before | After |
|---|---|---|---|---|
| The Go client, 480,000/s | 245,000, 240,000, 204,000 | 322,000, 288,000, 286,000 | 139,000, 111,000, 64,000 | 137,000, 148,000, 198,000 |
| Redis, streamed, 240,000/s | 66,000, 81,000 | 111,000, 105,000 | 481,000, 506,000 | 659,000, 668,000 |
| Redis, pipelined, 240,000/s | 97,000 | 172,000 | 972,000 | 55,000 |
| gRPC as bare frames, 150,000/s | 46,000, 65,000, 63,000 | 43,000, 70,000, 67,000 | 3,000, 4,000, 18,000 | 334,000, 75,000, 2,000 |

**The cost is a longer queue, so more attempts time out.** Over whole trials, the Go client's answers within 250 ms still rose, from 215,000, 212,000 and 183,000 a second to 259,000, 231,000 and 222,000.
Those of streamed Redis fell from 41,000 twice to 39,000 and 36,000. gRPC gained nothing. It refuses most of its excess at the headers, before admission.

At a steady 280,000 on two-core nodes, a command cost 13.0, 13.3 and 13.4 µs before, and 13.2, 13.3 and 13.4 after. Neither build refused any.
The p99 of writes was 74, 40 and 42 ms, and then 107, 39 and 34.

### Every fault, once

These had two-core nodes, 5 million rows, 500 ranges and 300,000 commands a second. Each fault lasted 7 s.

```sh
shop="bin/larch bench --local --cores 2 --memory 2GiB --profile larchmont --keys 5000000 --ranges 500 --id-window 24h
      --time-scale 60 --fill none --rate 300000 --warmup 3s"
$shop --duration 14s --fault kill,freeze,slow-cpu,power-cut,overload
$shop --duration 33s --fault roll
$shop --duration 14s --fault cut-off
```

| The slowest command in seconds / commands given up | Before | After |
|---|---|---|
| A node is killed | 0.5 / 0 | 0.5 / 0 |
| It restarts | 0.4 / 97,000 | 0.2 / 0 |
| A node is frozen | 2.1 / 5,000 | 1.4 / 4,000 |
| A node runs for half of the time, and then freely | 0.5 / 0 | **10.6 / 100,000** |
| A node loses power | 3.7 / 61,000 | 6.0 / 70,000 |
| It boots | 5.8 / 538,000 | **6.1 / 609,000** |
| Three planned reboots | 6.0 / 377,000 | 4.8 / 141,000 |
| A node is cut off | 2.1 / 26,000 | 2.6 / 29,000 |
| It is reconnected | 0.2 / 0 | **2.8 / 56,000** |
| Three times the load: answers a second | 406,000 | 465,000 |
| Given up after it has ended | 147,000 | 41,000 |

We do not know whether the bold cells are the change or the machine. The slow processor was tried once more, by itself and with 2 million rows, and cost 0.4 / 0.
In the overloads, the partitions and the new build's reboots, the generator left commands unsent.

## What failed

Each is one trial on one-core nodes at 480,000, which differ by a fifth anyway. They change only constants, so there is no patch.

| | Answered/s | Timed out |
|---|--:|--:|
| Before | 180,000 | 39,000 |
| Input is served for at least 50 ms | 282,000 | 193,000 |
| **For 25 ms** | 298,000 | 78,000 |
| And routers send 1.15 times what is served, not 1.5 | 305,000 | 60,000 |
| Or batches have 2,000 calls, and a backlog is refused even with none under way | 235,000 | 163,000 |

- Letting [any of raft's acknowledgements](patches/fast-path-takes-rafts-acknowledgements.patch) commit on the fast path showed no gain again: 205,000 given up at the power cut, and 39,000 at the boot.
- At first every range waited for its commit. With slow disks, a scenario's write then ended `UNKNOWN`. Noting late acknowledgements in every range swapped the answers of two concurrent writes in another.
  Quiet ranges need neither, so both now apply only to busy ones. No test was changed.
- **We guessed that refusals were dear.** With two refused for every three admitted, reading requests and admitting them were a tenth of a node's profile.
- Our first trials shared their cores with compilers. They measured a starved generator, and showed no difference between the builds.

## What is left

- **An overloaded node still answers less than its best.** One-core nodes answered 433,000 in their best second, and 300,000 on average. Routers' throttles lapse after 100 ms without
  a refusal, and nodes often refused one call for each that they admitted, where the throttles aim at one for two. We did not trace that.
- **Followers that are behind are slow to begin installing saves.** One-core nodes executed entries for four to six seconds, with a backlog near 4 MiB.
- **A follower that is live but starved** seems to keep its leaders with raft: they made 50 MB of garbage a second, against 10. That was seen twice, and not profiled.
- **When every node is short of CPU, one may be found slow,** and the other two then lead everything.
- Not tried: four-core nodes, the full shop, a whole minute of overload, and real stolen time.
