# Faults, on earlier builds

This was a page of the manual, and is kept whole. Where it says "today" or "this build", it means a build from before release 0.1.
[The manual](../docs/faults.md) has what holds now.

One machine's trouble should not reach the checkout while a healthy majority is there. This page takes each kind of
trouble in turn. It says what Larch does about it, what `larch status` shows meanwhile, and what it cost the callers when
we measured it. [Operations](../docs/operations.md) says what to do about each, and [Chaos](../docs/testing.md#larch-chaos) how the answers are checked.

The callers are those of [`larch bench --profile larchmont`](../docs/performance.md#measure-it-yourself): each gives an attempt 250 ms, and most give up
after three. Independent audits took most of the figures, on builds that have today's storage and serving path, but from before [the bugs were mended](bugs/README.md); older ones are marked as from an earlier build. [The journal](earlier-figures.md#the-builds-behind-the-page-on-faults) names each commit.
Unless a section says otherwise, they used two clusters, each of three four-core VMs and an eight-core one for twelve clients, with 20 million keys in about 200 ranges. **No answer was wrong.**

These VMs are noisy, and their network is slow: with no fault, a second's p99 was mostly 20 to 70 ms, so they did not dependably hold any rate by the 20 ms rule.
In short trials one cluster kept up with 200,000 commands a second and the other with 160,000. Faults were tried at 110,000, which is 70% of the lower, on each node in turn.

| Trouble | What Larch does | What the callers saw |
|---|---|---|
| [A node is slow](#when-a-node-is-slow) | Its neighbours find it so, and it transfers its leaderships until it is well. | With a slow link or disk, latency was normal within 3 s. Busy loops on its cores were not always found. Leaderships were even 6 to 14 s after the fault. |
| [A node is frozen, cut off or unpowered](#when-a-node-falls-silent) | Its followers stand for election after 600 ms, and clients leave it after 400 ms. | The slowest command took 0.75 to 1.3 s, where the goal is 1 s. With a stalled disk it took 0.73 to 1.1 s. |
| [Far more than the held rate is offered](#when-more-is-offered-than-can-be-served) | Nodes and clients refuse what would have to wait, and serve the ends of holds first. | At twice and five times the rate that the nodes kept up with, Go clients were answered at a p99 of 150 to 260 ms, where the goal is 100. Up to 200 and up to 28,000 writes were `UNKNOWN`. Through the Redis port **commands queued for a second or more**, and went on doing so afterwards. |
| [A disk is full](#when-a-disk-is-full) | The node transfers its leaderships. With all disks full, deletes and the ends of holds draw on a reserve. | On an earlier build, no command was refused with one disk full. The transfers cost one second with a p99 of 0.1 to 0.2 s. |
| [The power fails](#when-the-power-fails) | Every node replays its log, and each replica recovers by asking the other members of its range. | Nothing was lost in 13 power losses, or in 297 on earlier builds. After all nodes lost power, latency was normal 7 to 14 s from their start. |
| [Nodes restart on new addresses](#when-nodes-restart-on-new-addresses) | They find each other through any live seed, and clients follow. | Latency was normal 3 to 10 s after two nodes had started again, and leaderships were even after 10 to 15 s. |
| [Machines reboot in turn](#when-machines-reboot-in-turn) | A node lends its mark over a planned reboot. `/readyz` waits until it can stand in for the next. | A planned reboot costs what a restart does, even beside a dead machine. Nodes that were killed, with 3,000 ranges, cost no command at 20,000 a second and up to 3,124 at 110,000. |
| [Five replicas, one node away, and two others reboot in turn](#with-five-replicas) | A rebooted replica recovers with the answers of three members that are not recovering themselves. | On an earlier build, every command was answered. The slowest took 0.42 to 0.72 s. |
| [A sale begins on one range](#when-a-sale-begins-on-one-range) | The range is cut into twelve, and the pieces are spread at once. | The load was even in the third or fourth second. |

![The p99 of each second through six kinds of fault, in three runs each](earlier-faults-timelines.svg)

## Status tells the truth

Whenever commands are being refused or slowed, `larch status` has one sentence for each reason, which says where, why and what to
do. They are the lines that begin `PROBLEM:`, and the list `problems` in `--json`. The console shows the same sentences at
the top of its page. On a healthy cluster the list is empty, however busy the cluster is.

Ranges without a leader are worked out from what all the nodes say. There is one sentence for those that have lost their
majority, one for those that wait to hear from another member after a reboot, and one for those that have yet to elect a leader. A range also counts as unavailable if its majority needs a follower that is behind and has no room to catch up. For all of these the alert is
`LarchRangeUnavailable`, unless the range has no replica left running to report it: then `LarchNodeDown` is the one to go by. A node that waits with a corrupt store has a sentence too. Each node looks for the other problems itself, four times a second, and shows them in
`larch_problem{kind}`, on which `LarchProblem` alerts. A problem stays listed for two seconds after it was last seen.

| `kind` | Listed when |
|---|---|
| `disk-full` | The disk is down to its reserve. |
| `disk-stalled` | A sync of the log is overdue, or a flush or a read of the state has got nowhere for two seconds. |
| `dead-link` | For two seconds, a neighbour has answered only [through another](../docs/faults.md#a-dead-link). |
| `cut-off` | For three seconds, the node has not heard most of its neighbours. |
| `tokens-unsure` | For five seconds, the node has [refused every token](../docs/security.md#what-a-revocation-promises) for want of word from the directory. |
| `slow-cpu`, `slow-network`, `slow-disk` | The node has been [found slow](#when-a-node-is-slow), and is not yet well again. |
| `starved` | For three seconds, the node's own timers have taken half as long again as they should, though it used less than half its cores. This is listed when it cannot be spared, as when most nodes are slow. |
| `compaction-behind` | For five seconds, the store has had so many new tables that bulk loads must wait. |
| `log-behind` | For two seconds, the log has grown faster than it could be written or trimmed. |
| `overloaded` | At two looks running, commands have been refused for being too many. |
| `apply-behind` | For two seconds, so many entries have waited to be applied that followers take no more. |
| `memory` | For two seconds, large requests or replies have waited for memory. |
| `connections` | A client's connection was closed because the node had too many. |

## When a node is slow

A leader that is slow delays all its callers, but a slow follower delays nobody. So a node that its neighbours find slow transfers all its
leaderships, about two seconds after its trouble began, and goes on storing and voting.

**Finding it.** While a node serves 100 commands a second or more, it and its neighbours send their heartbeats 43 times a second, and answer them at once, as probes. A neighbour holds a node
to be late if one probe in six takes over 10 ms, and three times as long as with its other neighbours, throughout the last two seconds. A node is
slow if most of its neighbours say so, and at least two. All this decides only who had better lead: no answer depends on it.

| If | Then |
|---|---|
| It has a single hiccup, of less than about 0.9 s | Nothing happens. |
| Its own timers are late, though it uses less than half its cores | It is being starved, and twice as long is enough. |
| It uses 60% of its cores, or serves half as much again as its neighbours | It is merely busy, and keeps its leaderships, unless it is starved or even its quickest answers are late. |
| Its syncs take over 30 ms, and three times the others' | It is slow at once if its reads from the disk are slow too, and otherwise after ten seconds. |
| It is the observer that is slow | All its neighbours look alike to it, so it accuses none. |
| Several nodes are slow | They transfer their leaderships, but never to each other, and at most half of a neighbourhood does. If most are slow, none does, and `larch status` lists those that are starved. |

**Coming back.** When it has not been found slow for three seconds, balancing gives it leaderships again. In ten runs they were even 6 to 14 s
after the fault had ended, where the goal is 20 s. If it relapses within a minute, it waits four times as long, up to five minutes.
[Faults](../docs/faults.md#when-a-node-is-slow) says what to do meanwhile, and [the journal](outliers.md) has the reasons for each limit.

**Measured.** Each fault lasted 12 s. The figures are the p99 of reads or of writes, whichever was higher, from the fault's fourth second on.
The goal is 20 ms, or one and a half times the healthy figure.

| Fault | Healthy | The median second of each run | The worst second |
|---|---|---|---|
| 30 ms more on its link | about 20 ms | 19, 18 and 22 ms | 37 ms |
| Its disk is capped at 200 operations a second | about 20 ms | 23, 32 and 18 ms | 52 ms |
| Stopped for 50 ms in every 100 | 25 to 70 ms | 54, 50 and 54 ms; on another cluster 48, 85 and 22 | 127 ms |
| Eight busy loops on its cores | 25 to 70 ms | 46, 68 and 87 ms; on another cluster 109, 50 and 24 | 244 ms |

Busy loops miss the goal. In two runs of six the node was not found slow, and in two more it was given leaderships again while the loops still ran.
Nodes with no fault were also found slow now and then.

The disk was capped on a cluster of 100 million rows, with 1,150 MiB for each node and its page cache, at 84,000 commands a second. Latency was normal after 1, 2 and 3 s,
which meets the goal of 3 s, but callers gave up on 7,036, 13,372 and 8,915 commands meanwhile. Only 3% of look-ups went to the disk; with 30%, an earlier build took 5 to 6 s.

**Limits.**

- The others must have room for the slow node's share. On an earlier build at 126,000 a second they did not always, and refused up to an eighth of all commands until it was back.
- Stalls that take less than about a sixth of a node's time are not found, though they can set the p99. Nor is one bad link between two nodes that are otherwise well.
- A client learns of a transfer from the old leader, so its first few commands can still be late. After two redirections it asks other nodes first.
- On VMs whose network takes a core or more, a saturated node uses too little CPU itself to count as busy. Nodes are often found slow just after a restart, which delays their share of the leaderships.
- On three nodes only one can be slow at a time, so a second has to wait until the first has served its probation.
- A Redis client stays as slow as the node that it is connected to.
- This build has been measured on three nodes only, and an earlier one on five.

## When a node falls silent

A node that is frozen, cut off or unpowered resets no connection, so it can only be missed. Its neighbours give it up after 600 ms without a heartbeat, and
the followers of its ranges stand for election. A client, or a node that routes for one, avoids it after 400 ms without an answer of any kind, however
soon each caller gives up. A leader that clients can reach but its followers cannot sends those clients on. When a disk stalls, its node transfers its leaderships after
a second, or after 400 ms if commands are waiting for that disk too. If its last sync and those of most of its neighbours all took over half a second, that much is allowed besides.
Such a cluster drains and repairs, slowly, but moves nothing for balance. If one of its disks hangs, that node's ranges take [tens of seconds](bugs/hung-disk-among-slow-keeps-ranges.md) to get other leaders.

Each fault lasted eight or ten seconds. Three runs were on a new cluster, and the rest on one that had been overloaded before; those in which the node led nothing are left out.
The disk stalled on the cluster of 100 million rows, at 84,000 commands a second.

| Fault | Goal | The slowest command, with its retries | Commands given up | On the used cluster |
|---|--:|---|---|---|
| Frozen with `SIGSTOP` | 1 s | 0.76, 0.75 and 0.75 s | none | 0.89 to 1.24 s, and 1 to 44 given up, in four runs |
| Cut off from the other nodes, and not from the clients | 1 s | 1.01, 0.78 and 1.16 s | 8, 6 and 59 | 1.28 and 1.25 s; 305 and 169 |
| Cut off from everything | 1 s | 1.29, 0.77 and 1.18 s | 458, 0 and 4 | 1.29 and 1.32 s; 50 and 1,172 |
| The disk does one read and one write a second | 2 s | 0.73, 1.09 and 1.01 s | 1,280, 6,308 and 5,103 | |

So most cuts miss the goal. A node's return can cost more than its loss: twice on the used cluster,
the end of a cut was followed by two or three slow seconds, in which 23,826 and 75,216 commands went unanswered.

A node whose disk has stalled refuses at once until it has transferred its leaderships, so callers who try only three times can use up their attempts. With other deadlines, from
30 ms to 10 s, the slowest command in 600 [simulated runs](silence.md) took 0.88 s. A link that fails in one direction only can take 1.3 s to be noticed.

**At 200,000 a second**, with deadlines of 500 ms, the goal is to be normal within 3 s of the failover. That rate was all that these VMs could serve. In two freezes of three the p99 was back
in the third second, with 14,095 commands unanswered and with none. In the other it took eight seconds and cost 46,691. One node's return cost six slow seconds and 80,854 commands.

**At 225,000 a second**, on larger VMs with the nodes pinned to four cores, we froze a node nine times. Seven times the slowest write took under 0.8 s, and one command was given up in all. The other two cost 35,475 and 17,765 commands, and
their slowest writes took 1.7 and 2.3 s. In the first of those another node had just been found slow, which left one node to lead.

**A link that loses large packets and passes small ones**, as one with a wrong MTU does, counts as down. When any connection to a node has had nothing acknowledged for two seconds, all the connections to that node are
closed, and a new one must first carry a greeting of 10 KiB. So small heartbeats cannot bring the node's leaderships back until the link is mended.

In five minutes of surges, on an earlier build, no replica stood for election for want of a leader.

## When more is offered than can be served

A node times how long tasks wait for its processors and workers. While that is above 18 ms it limits the commands that it has under way, and answers the rest
`TRYAGAIN`. The limit begins at what a stop of 90 ms would leave behind, so an ordinary hiccup gets nothing refused, and it is never below 256.

- `STOCK.COMMIT`, `STOCK.RELEASE` and `STOCK.EXTEND` may go beyond the limit by half, so carts that have begun can finish.
- The Go client, and a node that routes for gRPC or Redis, send an overloaded leader only one and a half times what it serves. They refuse the rest themselves.
- A queue can also stand in a socket, or in a client that is short of processor time. So a client or a routing node whose answers keep coming 50 ms late limits the commands that it has out to that node. The limit is at least 8,192 unless answers come after their callers' deadlines, and can then be as little as 128.
- A command whose caller's deadline has passed is dropped, unless it has been proposed already.
- Up to four Redis connections on a node that pipeline more than 1,024 commands, as `redis-cli --pipe` does, are slowed and not refused.

**The goal of 100 ms and no `UNKNOWN` is missed.** Three two-core VMs had 20 million rows, and four eight-core ones ran 48 Go clients. Such nodes keep up with at least 130,000 commands a second, so we offered twice and five times that.
Each surge lasted five seconds, between spells at 90,000, and was run three times (`larch bench --surge`). No answer was wrong, and every write was settled in the end.

| Offered | Answered a second, in thousands | p99 in the median second, ms | `UNKNOWN` attempts | Nothing was refused from |
|--:|---|---|---|---|
| 260,000 | 242, 198, 243 | 148, 153, 156 | 91, 127, 200 | the second second afterwards |
| 650,000 | 220, 202, 180 | 198, 264, 253 | 7,585, 16,042, 28,342 | the second second afterwards |

Latency here is that of an attempt which was answered, without the caller's earlier attempts and pauses. Before a surge a second's p99 was 40 to 110 ms. In the last two runs at 650,000 the generators left 3,711 and 16,360 commands unsent.

**The Redis port does worse.** With 96 pipelines and the same surges, it answered 88,000 to 177,000 commands a second at a p99 of 0.8 to 1.6 s, and was not normal five seconds afterwards. Few commands were refused, and none was `UNKNOWN`.
Redis replies go in order, so a refusal waits for the answers before it. A plain gRPC call costs nearly as much to refuse as to serve, and was last measured on an earlier build.
The journal has [those runs](earlier-figures.md#surges), and [what else was tried](refusing.md).

## When a disk is full

A node gives way in steps as its disk fills. The *reserve* is a tenth of the disk, but at least 256 MiB and at most 1 GiB, and never more than a fifth.
If half of it is too little to compact the store's journal, the difference is added to the three thresholds that name it.

| Free space | The node |
|---|---|
| Too little for a compaction's output, or a snapshot | puts it off, but [rewrites rows and ids a file at a time](../docs/architecture.md#rows-in-files), which needs 4 MiB. So it does if a large merge would make the disk count as full. Each claims its room before it begins, and the parts of a split begin only if all can end. A snapshot that adds data leaves half of the reserve |
| Twice the reserve | shrinks its log, and keeps nothing there for followers that are behind |
| The reserve | counts as full: it transfers its leaderships to nodes with free space, and compacts away what has been deleted |
| Half of the reserve | takes no more entries, unless their leader says that no majority can do without it |
| Up to 64 MiB | deletes its `ballast` file, which frees as much again |
| Up to 36 MiB, or 24 MiB more than its journal | has exhausted its reserve, and compacts whatever has any garbage. A range that cannot do without it refuses even deletes, until ids have been forgotten and rows compacted. What is left is for that, and for entries that are under way |
| Up to 12 MiB | takes no entries but those that tell the time, by which ids are forgotten. What it cannot write waits for room, also at a start, and it does not exit |

A follower that has fallen behind in this way is offered snapshots, and takes one that is smaller than its state, so deletes reach it too.
A voter of a range in which no majority has space [takes a larger one as well](bugs/full-follower-refuses-needed-snapshot.md), if the whole of it leaves half of the room that is kept for deletes and the ends of holds. One of 48 KiB or less need leave only 12 MiB of that. On a disk below 480 MiB, each leaves all of it. If a snapshot would fit only in place of that state,
[the replica is removed and added anew](bugs/no-room-for-snapshot.md), provided that a majority works without it and, for a voter on a full disk, that the range has shrunk by an eighth.
[The room that it frees is kept](bugs/freed-room-is-taken.md) from the node's other ranges until it votes again.

A range refuses a write only when no majority of its replicas has room. Even then it takes `DEL`, `STOCK.DEL`, `STOCK.EXTEND`,
`STOCK.COMMIT` and `STOCK.RELEASE`, so carts that are held can still be sold. One of those that would free nothing and concerns no live hold,
such as the delete of a missing key, is refused too, since its dedup record would use up the reserve. Each command of a pipeline is judged by itself, except that a `SET` can take those
on its key with it, since its value may not enter the log. The runs below are from before rows were kept in files.

**One disk.** Three nodes with two cores each held 3 million keys, at 63,000 commands/s, which is 70% of the rate that they held. Each had a 2 GiB
file system in memory. Another program filled one of these to the last byte, and freed it after 15 s.

![The p99 of each second while one disk is full, in three runs](earlier-faults-full-disk.svg)

| Run | Refused | Unanswered | `status` showed the problem, and no leaderships, after | Slowest command | p99 of writes, whole run |
|---|--:|--:|--:|--:|--:|
| 1 | 0 | 0 | 0.4 s | 198 ms | 21 ms |
| 2 | 0 | 0 | 0.3 s | 183 ms | 38 ms |
| 3 | 0 | 0 | 0.5 s | 338 ms | 156 ms |

While the disk is full, two nodes lead what three did, which at this rate is close to all that they can do. The machine was shared
with other benchmarks, and the third run was slow before its fault began.

**Every disk, filled by another program.** In one run at 30,000 commands/s, all reads and about 3,400 writes a second went on for the 11 s
that the disks were full, out of 7,500 that were offered. The rest were refused, and all were taken again within a second of the space being freed.

**Every disk, filled by Larch.** We wrote 20 KB values under random keys to three 512 MiB disks, until they had been refused for ten seconds. A hold was then
extended, one committed and one released, and 30% of the keys were deleted. None of that was refused. Disks as small as these now [take less](bugs/one-range-wedges-full-disks.md), about 220 MiB.

| Run | Values stored | Deleted | Writes were taken again after | Largest store 15 s later |
|---|--:|--:|--:|--:|
| 1 | 298 MiB | 90 MiB | 3.8 s | 215 MiB |
| 2 | 364 MiB | 109 MiB | 1.6 s | 262 MiB |
| 3 | 358 MiB | 108 MiB | 1.6 s | 267 MiB |

**Limits.** A program that goes on writing takes the ballast's space too, and then even deletes are refused. A deleted stock record
leaves its id behind for the id window, so those deletes free space only later, and may not use the last of the reserve. When disks fill one after another, the last ends up leading
every range until there is room again. [The journal](full-disks.md) tells of what failed on the way.

## When the power fails

**Thirteen power losses under load lost nothing**: one of a single node, and four of all three at once. After those four, latency was normal 7, 8, 10 and 14 s from the start
of the processes. The rest of this section is from earlier builds, which had today's storage.

**In 297 power losses on separate machines, nothing that was acknowledged was lost or applied twice**, and every replica's checksum equalled its peers'.
Independent tests made them in two rounds, on clusters of three two-core VMs with 200 to 3,600 ranges. A loss drops whatever was not synced.

Of those losses, 241 came within about a second of a compaction and 215 of a split, 81 hit a sender of snapshots and 47 a receiver. Forty-five disks were wiped meanwhile.

**A cut just after a disk is replaced needs an operator.** Of 27 rebuilds that were cut, 23 went on by themselves, within 9.3 s of the last start. The other four were cut before
the ranges had dropped the wiped member, which takes 2.4 to 7 s from its start. They [waited](../docs/recovery.md#a-crash-while-another-machine-is-away) until `larch recover` was run, and lost nothing.

Two more things showed on disks capped at 20 MiB/s. A start reads the log's spare segments in full, which took 15 s there, and has not been changed.
And after all three nodes had been down for 50 s, `larch bench` called 636 holds wrong because they were still held at its final audit. An outage lengthens a hold by as much, and they were gone two minutes later.

## When nodes restart on new addresses

A node that starts somewhere new tells a seed. The nodes pass the news on, and need no majority
to do so. Every connection, from a node or from a Go client, checks who has answered, so addresses may be swapped. An old copy of a node cannot claim
its traffic: it is told that it is old, and starts again to catch up.

We killed two nodes and started them a second later on new ports.
This is an outage by its nature, since no majority is running. The times run from the start of the processes, to the nearest second.

When two restart, the third wins nearly every election, and begins to share its leaderships 3 to 5 s after their start. We moved two nodes three times on each of two new clusters, at 110,000 commands a second. No answer was wrong.
Leaderships count as even when each node is within a tenth of its share.

| Cluster | Latency was normal after | Leaderships were even after |
|---|---|---|
| On quiet hosts | 3, 3 and 8 s | 10, 15 and 13 s |
| One node lost two of its cores to its host, and led next to nothing | 4, 9 and 10 s | 6, 9 and 8 s, between the other two |

All six runs were serving again within 3 s. In the three that took 8 s or more, callers gave up on another 35 to 279 commands in the following seconds, whose p99 was about 320 ms; we have not found why.
The other runs each had one to three later seconds with a p99 of 86 to 140 ms. Where leaderships took 15 s, a restarted node had been found slow.

When all three nodes moved, and only one of the seeds still worked, latency was normal after 3 to 10 s.

Old addresses here refused connections at once. One that stays silent, as a
pod's may, can add 1.3 s for a node, and 2 s for each such address that a client tries. The same moves are tested with TLS, without load.

## When machines reboot in turn

With one node dead and its replicas not rebuilt, we stopped each of the others in turn, for a second, under a light load of checked writes. All ran on four cores of one machine.
The times are from a node's start until every range had taken a write: the medians of three rolls, and the worst case.

| Nodes, ranges | Planned reboot | Restart of the process |
|---|--:|--:|
| 3, 48 | 2.5 s; 2.6 s | 2.5 to 2.6 s; 2.6 s |
| 18, 144 | 0.7 to 0.8 s; 2.7 s | 0.7 to 1.0 s; 2.8 s |

`go test ./internal/harness/e2e -run RollingReboot -v` makes such rolls.

After a reboot without a lent mark, a replica may not vote until the other members have answered its recovery request, and then it must catch up. `/readyz` fails until every replica on the
node has done both. The node asks the leaders, since only they know of replicas that it should have and lacks.
[Operations](../docs/operations.md#reboot-the-machines-in-turn) says what the probe does when other nodes are away.

We stopped each node, removed its marks as a reboot does, started it two seconds later, and stopped the next the moment that `/readyz` passed.
Each row is three such rounds.

| Stopped by | Ranges | Commands/s | Ready after | Unanswered | Slowest command |
|---|--:|--:|--:|--:|--:|
| SIGTERM | 211 | 110,000 | 1.2 to 3.7 s | none | under 0.25 s |
| SIGKILL | 3,000 | 20,000 | 4.9 to 5.4 s | none | 0.24, 0.22 and 0.32 s |
| SIGKILL | 3,000 | 110,000 | 5.1 to 6.1 s | 3,124, 0 and 90 | 1.1, 0.64 and 0.61 s |

A rebooted node spreads the elections that it causes over a millisecond for each of its replicas, which is why it takes longer to be ready with many ranges.
The goal of no unanswered command is met at 20,000 a second, and **missed at 110,000** in two rounds of three. One lost its commands one to two seconds after a node had started, and the other as a node was killed. No answer was wrong.

### With five replicas

A rebooted replica waits half a second for all the others. After that, three that are not recovering themselves are enough, once they have moved to a later term. With three
replicas it must wait for both of the others, since the one that is away may be the only other one that has a write.

On an earlier build, five four-core VMs held 3 million keys, at 20,000 commands/s from twelve clients on a sixth. We killed one node and left it dead. Then we killed two others in turn, removed their marks, and started each two seconds later.

![The p99 of each second while one node is away and two others reboot, in three runs](earlier-faults-five.svg)

| Run | Each was ready after | Refused or unanswered | Slowest command | p99 of writes, whole run |
|---|--:|--:|--:|--:|
| 1 | 1.7 s | 0 | 0.42 s | 18 ms |
| 2 | 1.6 to 1.7 s | 0 | 0.42 s | 18 ms |
| 3 | 1.8 s | 0 | 0.72 s | 20 ms |

The slow seconds came when a node returned, not when it went. No answer was wrong, and all checksums were equal afterwards. We did not search for the rate that these five hold.

## When a sale begins on one range

A range that has far more than its share of the traffic is [cut into as many as twelve pieces](../docs/placement.md#splits-by-load) at once, and those are
given to other leaders a tenth of a second later. On more than three nodes, some are copied to other nodes as well.

We sent 100,000 commands a second of the `ordinary` profile to a million keys on a new cluster of two ranges, three times. The busiest node served 51 to 68% of them in the first two seconds,
37 to 46% in the third, and at most 37% from then on. The p99 of the worst second was 60, 32 and 45 ms.

In the simulator, the busiest of five, six or nine nodes served about a quarter of the sale in its fifth second. One hot key cannot be spread,
and a range of 128 MiB takes longer to copy than these small ones did. [The journal](sale.md) has what we tried.
