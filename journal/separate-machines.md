# Power cuts, wrong clocks and failover are tested on separate machines

**The problem.** On one machine a killed process still has its page cache written out, there is one clock, and one
disk. So these runs used VMs whose power could be cut, dropping all that was not synced. Their network is tunnelled
through their own cores, with a round trip of about 1 ms, and their processors differ by up to a factor of two.

## Faults under `larch chaos --addr`

Five two-core nodes, with tiny thresholds so that they trim, flush and send snapshots all the time, and a sixth
machine that recorded and judged. A power cut there does not reboot the kernel, so half or more of the restarts also
removed the store's mark, as a reboot would.

```
larch start --id-window 30s --tune trim-entries=200 --tune save-period=1s --tune flush-period=3s \
    --tune segment-bytes=1048576 --tune follower-patience=5s …
larch chaos --addr a:7400,b:7400,c:7400,d:7400,e:7400 --id-window 30s --duration 230s
```

| Commit | Faults | Operations judged | Splits, snapshots | Verdict |
|---|---|---|---|---|
| c9046cb | 35 power cuts in 205 s: 12 of one node, 13 of two, 10 of all five | 456,841 | 199, 1,123 | all kept; current 0.9 s after |
| 0cf79db | 35 power cuts in 145 s, on four-core nodes: 19 of all five, 16 of one, some of those while another was still down | 291,639 | 118, 630 | all kept; current 0.8 s after |
| 6ae6f15 | 33 power cuts in 215 s: 12 of one node, 11 of two, 10 of all five | 511,873 | 217, 372 | all kept; current 1.0 s after |
| 6ae6f15 | 21 in 170 s: 3, 8 and 10. Nodes restarted with `--tune busy-pressure=1`, so that they gather writes, and `larch bench` added 20,000 commands a second | 466,983 | 184, 255 | all kept; current 0.9 s after; none of bench's 4.1 million answers wrong |
| 7c40c94 | 32 in 230 s: 12, 11 and 9 | 671,370 | 273, 589 | all kept; current 1.0 s after |
| 7c40c94 | 26 in 180 s: 3, 10 and 13, with `busy-pressure=1` and `larch bench` as above | 464,558 | 190, 326 | all kept; current 1.0 s after; none of bench's 4.6 million answers wrong |
| c9046cb | wall clocks 5 and 7 hours forward and back, and a cut of all five meanwhile; 5% loss with 20 to 50 ms of delay, reordering and duplicates on all; 30% loss and 200 ms on two; two disks at 20 operations and 1 MiB a second; one disk nearly full, then all five; two with no byte left | 493,791 | 193, 1,091 | all kept; current 0.9 s after |

With every disk nearly full, `larch status` said so of each node, writes were refused with `TRYAGAIN`, reads were
answered, and writes went on by themselves once there was room. With no byte left, a node stayed up, but Pebble
retried its flush without pause and we logged each failure: 35,355 lines in 20 s. The log is now thinned out, and a
write that fails for want of space takes 100 ms to say so, which paces the retries. A test injects that error; the
machines were not filled again.

## Failover, and a cluster that did not recover

Five four-core nodes, 833 ranges (500 replicas a node), five million keys, default settings, and `larch bench` at 70%
of the rate that they held: 455,000 of 651,000 a second in the first run, 441,000 of 630,000 in the second.

The first run, at 470530d, gave no wrong answer in 94 million, and was a failure all the same. Losing a node cost
under 2 s. *Getting it back* cost 13 s, and after the fourth fault the backlog grew to nine million commands and never
cleared. There were two causes, both in balancing:

- **Leaderships came back at once.** Two seconds after a restart a node had its full share again, with an empty row
  cache, cold id filters and a log still to apply. It refused work, its rate looked low, and so it was given more.
- **Every move is a flush.** A snapshot is made durable by flushing the whole state store. Moves that chased the
  shifting rates made 2,900 flushes on five nodes, where the 30 s period accounts for some fifty. Each is a layer
  that an uncached read must search. In a profile of a bulk load with the same trouble, half the CPU was in such
  reads and a third in compactions.

Refusing snapshots while Pebble has many layers would be the direct cure, but the count depends on compactions in the
background, and would cost the simulator its determinism. Sharing one paced flush among all landings would change
the order that makes a snapshot safe. So the steward was slowed instead: a busy leader hands over one range a round
and begins one move every 2 s, and a node with a backlog to apply takes no leaderships. Loading 40 million keys on
twelve nodes went from 92 s to 28 s, and from about 600 flushes a node to 70. The id filters were also made to warm
faster (8a78e4b), and the second run has both changes.

| Slowest command | Goal | 0a3d539 | On the node's return |
|---|---|---|---|
| Process killed | 1 s | 0.98 s | under 0.07 s |
| Machine frozen for 6 s | 2 s | 1.85 s | 0.52 s |
| Machine cut off for 60 s | 2 s | 1.70 s | 0.15 s; all replicas current in 4 s (goal: 15 s) |
| Machine unpowered and silent, then rebooted | 2 s | 1.94 s | 0.08 s |
| Disk frozen for 8 s | 3 s | 2.33 s | under 0.07 s |
| SIGTERM | 0.1 s | **1.00 s** | 0.09 s |

Each fault was tried once. 135 million answers were checked, none was wrong, and checksums were equal afterwards.

The miss, and the stragglers after the kill, were a few reads, never writes, that took 0.75 to 1 s, for some seconds
after a node had gone. That is the time-out of a read's confirmation. When a range changed leader, the heir said no,
and the old leader went on waiting for the third voter, which was dead. A voter in a later term now ends the read at once.

At 0cf79db and the same rate, the slowest command was **0.14 s and 0.07 s for two kills, and 0.09 s for SIGTERM**. (In
that run's quiet stretches it reached 0.28 s.) The other four faults were not timed again.

## At the fleet's size

[A later entry](the-fleet.md#earlier-runs) has the figures. Two guesses about the load were wrong:

- **That the generator's way of loading would do.** Every lane had keys in every range, so all walked the same ranges
  together, made them hot, and had them split and moved: 240,000 keys a second on twelve nodes. With `--load-only` a
  lane now has adjacent keys, and the load began at 1.6 million a second.
- **That six load machines were enough**, since one drives 700,000 commands a second at five nodes. At 120 nodes a frame
  holds one or two commands, and the limit is packets. It took 27.

## A link that did not come back

In the first run on 120 machines, one pair of nodes stayed apart after a reboot, and other links came back half a minute
after a zone's cut had ended. We suspected the transport: a half-open connection, or TCP's retransmissions backing off.

It has no such state. A connection that brings no receipt for 2 s is discarded, a dial is given 1.3 s and a hello 3 s, and the
back-off between dials ends at 250 ms; a test now takes a link through all three in a row. To tell Larch from the network
beneath it, a script on each of twelve VMs tried plain TCP to every machine that its node had lost. Through a silent power
cut, a reboot behind a partition, and a zone cut off for a minute, **Larch was back in touch at most 1.03 s after plain TCP was**, on every link, and
all replicas were current within 3 to 5 s. So the first run most likely met a late network, though that can no longer be proved.

## Fewer packets, to no purpose

At 10,000 commands a second a node sends about 15,000 packets. Two thirds go to clients, about one for each command. A link
to a neighbour carries some 500 a second, one for each beat, with about ten messages in each.

So asking only one follower to confirm a read was not built: it would take two messages in ten out of a packet that goes
anyway, and give up the quicker of two answers. Commit notices already ride on the next append. Other ideas were tried on
twelve VMs at 120,000 a second, switching every 3 s within one run, since whole runs differ by more than the ideas do.

| | Packets a machine, both ways | Median p99 of a second's writes, on each of three load machines |
|---|---|---|
| As it is, with the machines' BBR | 29,100 | 23, 31 and 21 ms |
| CUBIC, which never shrinks its window to probe | 29,100 | 24, 37 and 24 ms |
| And acknowledgements delayed on one-way connections | 29,400 | 22, 30 and 22 ms |
| CUBIC, and a beat of 2 ms on the nodes | 24,100 | 25, 31 and 25 ms |
| CUBIC, and no beat in the client | 31,900 | 23, 32 and 25 ms |

**Wrong guess.** A pair of whole runs had made CUBIC look a tenth better. None of these was kept: which machine asks matters more than any of them.

## The runs that were not repeated

The runs on 120 machines and with 1,000 nodes were scripted, rehearsed on twelve, and to be made again on the last commit. Requests for
184 machines, and ten minutes later for 99, were refused. We got 26, and the runs were made
[only later](the-fleet.md). **The wrong guess** was that machines which could be had once could be had again; one large run halfway through the work would have been worth more than the last one.
