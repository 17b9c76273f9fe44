# Performance, on earlier builds

This was a page of the manual, and is kept whole. Where it says "today" or "this build", it means a build from before release 0.1.
[The manual](../docs/performance.md) has what holds now.

In Larchmont's shop, with 900 million rows a node, three nodes of four cores have held **225,000 and 270,000 commands a second, in one short trial each** of a slightly earlier build, at 36 and 32 µs of CPU a command.
**No rate has been held for the full 40 minutes**, which is the test that counts: [seven attempts](#forty-minutes) have missed or been stopped. With a smaller shop, side by side, Larch held 400,000 a second and Redis 225,000.

A rate **holds** if the p99 of reads and of writes, counted from when a command was due, are both at most 20 ms. Every write is synced, every read is linearizable, and every answer is checked.
No run on this page had a wrong one. All are of builds from before [the bugs were mended](bugs/README.md), which cost about 3% more CPU. [Benchmarking](../docs/performance.md#measure-it-yourself) describes the traffic, and [Faults](earlier-faults.md) has the latency through each kind of trouble on a machine.
*The previous design* below is Larch before it kept rows in files and worked in rounds. [The journal](earlier-performance.md) names the commit behind each figure, and has all the earlier runs.

## Beside the floor, Redis, PostgreSQL and etcd

This is one sitting on a quiet VM with 32 AMD EPYC cores, where a sync took 0.23 ms. Each system in turn had the same three sets of four cores, and the shop's traffic with time scaled by 20.
[The floor](../compare/README.md#the-floor) has no store, and only sends the packets and makes the syncs that any replicated store must.

**Each row is a single trial of 8 s, with at most 350,000 live holds, and such trials flatter every system.** Only Redis was offered a rate that it could not hold, so the others' highest rows are lower bounds.

| System | Rows | Offered/s | Median read / write, ms | p99, ms | CPU µs a command | Busy cores of each set |
|---|--:|--:|--:|--:|--:|---|
| **Larch** | 50 million | 30,000 | 3.8 / 4.4 | 6.1 / 6.8 | 99 | 1.1 |
| | | 100,000 | 4.4 / 5.0 | 8.3 / 19.5 | 38 | 1.3 |
| | | 150,000 | 4.9 / 5.3 | 8.5 / 8.9 | 29 | 1.5 |
| | | 225,000 | 5.1 / 5.4 | 9.8 / 9.9 | 22 | 1.8 |
| | | 300,000 | 5.0 / 5.2 | 9.0 / 9.3 | 18 | 1.9 |
| | | **400,000** | 5.5 / 5.6 | 10.7 / 11.0 | 16 | 2.2 |
| The floor | none | 30,000 | 1.7 / 1.7 | 3.5 / 3.5 | 60 | 0.7 |
| | | 225,000 | 3.1 / 3.1 | 5.3 / 5.3 | 9.9 | 0.8 |
| | | **1,200,000** | 3.3 / 3.3 | 6.0 / 6.0 | 2.0 | 0.9 |
| Redis 7.0, six shards of three | 5 million | 30,000 | 1.0 / 2.7 | 2.6 / 4.4 | 114 | 1.2 |
| | | 100,000 | 1.6 / 3.7 | 3.7 / 6.1 | 43 | 1.5 |
| | | 150,000 | 1.9 / 4.2 | 4.3 / 6.9 | 32 | 1.7 |
| | | **225,000** | 2.6 / 5.3 | 5.5 / 8.8 | 24 | 1.9 |
| | | 300,000, missed | 3.3 / 7.0 | 11.4 / 26.0 | 22 | 2.2 |
| PostgreSQL 15, batched | 2 million | 10,000 | 0.3 / 1.6 | 0.9 / 4.3 | 213 | 1.6, 0.4, 0.4 |
| | | 20,000 | 0.5 / 1.9 | 1.1 / 4.8 | 139 | 2.1, 0.5, 0.5 |
| | | **40,000** | 0.7 / 2.5 | 1.4 / 15.9 | 76 | 2.4, 0.4, 0.4 |
| etcd 3.7, batched | 200,000 | 10,000 | 1.7 / 3.3 | 3.8 / 6.1 | 380 | 1.0, 2.1, 1.0 |
| | | 20,000 | 1.9 / 3.7 | 4.6 / 8.6 | 194 | 1.0, 2.2, 1.0 |
| | | **30,000** | 2.0 / 4.3 | 6.6 / 12.6 | 135 | 1.1, 2.3, 1.0 |

![The p99 of reads and of writes against the rate offered](earlier-three-nodes-latency.svg)

- **Larch is the slowest at low rates**, above all for reads, since it works in [rounds](../docs/architecture.md#rounds) and confirms each read with a majority. Up to 225,000 a second, Redis has the shorter tail and costs about the same.
- **Redis was limited by its tail.** At 300,000 it answered everything, and its busiest process used 0.6 of a core. Its 18 processes sync for themselves, and over four cores were waiting for the disk.
  At 150,000, three, six and twelve shards had a p99 of 9.7, 7.4 and 11.5 ms for writes, so it got six.
- **PostgreSQL and etcd load one machine**, the primary or the leader. Neither had run out of CPU, but the p99 of their writes had begun to climb. In earlier sittings, with more rows, PostgreSQL held 10,000 a second and etcd 20,000 to 26,600.
- Larch's p99 of 19.5 ms at 100,000 is not explained.

```sh
make compare FLAGS="--systems larch,floor,redis,postgres-batched,etcd-batched --fill none --warmup 2s --duration 8s \
  --keys-of 'larch=50000000;redis=5000000;postgres-batched=2000000;etcd-batched=200000' \
  --rates-of 'larch=30000,100000,150000,225000,300000,400000;floor=30000,225000,1200000' \
  --rates-of 'redis=30000,100000,150000,225000,300000;postgres-batched=10000,20000,40000;etcd-batched=10000,20000,30000'"
```

## The shop

The three nodes are pinned to four cores each of a VM with 32 AMD EPYC cores and 126 GiB, with `--memory 4GiB` and 6.2 GiB on disk each. The 48 clients have other cores. All share one disk, on which a sync takes 0.4 to 0.5 ms,
and a bare round trip takes 0.06 ms. Such a VM's speed varies by a quarter from one minute to the next, so compare only runs that alternated.

| 900 million rows a node, unless stated | The previous design | Goal | Measured | |
|---|---|---|---|---|
| The rate held for 40 minutes | 75,000/s | 2 ×, and then 3 × in three runs | [None](#forty-minutes). In [alternating trials](#alternating-runs) of 45 s, 2.8 × | **not confirmed** |
| Every lower rate holds too | 50,000 missed where 100,000 held | | With 50 million rows, all six rates above held. With 900 million, the one attempt was spoiled by the host | **not shown** |
| CPU a command at 30,000/s | about 150 µs | half | 137 µs; 99 with 50 million rows, where the floor takes 60 | **missed** |
| Look-ups, in µs a command | 28 | a quarter | 7.2 | **narrowly missed** |
| Saves and compactions, likewise | 9.5 | a half | 3.4 | met |
| Twice and five times the held rate | a p99 of 800 ms at twice | 100 ms, and no `UNKNOWN` | [On small VMs](earlier-faults.md#when-more-is-offered-than-can-be-served), 150 ms at twice and 200 to 260 at five times, with some `UNKNOWN` | **missed** |
| The Redis port, pipelined; and not | 90,000; 60,000/s | 75% and 50% of the Go client | Before the poller, 150,000 missed at a p99 of 32 ms; and 80,000 held. Since, on VMs with 30 million rows, all of 300,000 and of 115,000 were answered, at 118 and 47 ms | **missed** |
| One Go client with blocking calls, in memory | 150,000/s, and collapsed at 300,000 | 600,000/s | [300,000 to 360,000](one-admission.md), and far fewer when offered much more | **missed** |
| One key with a million live holds, in memory | 180,000/s | 500,000/s | [On VMs](hot-key.md), 300,000/s at a p99 of about 30 ms in two runs of three | **missed** |
| A start with cold caches, at 180,000/s | two minutes of refusals | within 20 ms after 10 s | About 20 s in one trial, and over 30 s in another | **missed** |
| The page cache held to a quarter of the data | | half the rate, taken as 180,000/s | 90,000/s, at a p99 of 10.6 ms | met |
| A wiped node is rebuilt, at half that rate | 623 s, on small VMs | 90 s, with the p99 held | 77 s at 90,000/s, with a p99 of 17 ms | met |
| 20 million live holds, falling due at 100,000 a second | some late | none early or late, within memory | All were watched to their end, at 163,000 a second and in 3.2 GiB. None was seen early or late | met |
| The shop meanwhile | | three quarters of that rate | All of 135,000/s was answered, but at a p99 of 42 ms | **missed** |
| A restart with those holds | 19.6 s | 10 s | ready after 2.8 s | met |
| `RANGE` over 300 ranges, under overload | 25 s | 2 s | 0.2 and 0.3 s | met |
| `larch verify`, under overload | over three minutes | twice its idle time | 69 s; 111 s when idle, just after a start | met |
| Loading, in rows a second | 2.57 million | a tenth worse at most | 2.53 million, side by side | met |
| Bytes on disk | 6.0 GiB | likewise | 6.2 GiB | met |
| 20 million rows in memory and one client, at 850,000/s for 20 s | held in two runs of three, at 11.9 to 12.4 µs | likewise | held in two of three, at 10.6 to 11.9 µs | met |
| 20,000 idle ranges, in cores a node | 0.038, 0.042, 0.045 | likewise | 0.047, 0.045, 0.057; side by side on another VM, 0.040 against 0.039 | **missed** on one machine |

The rows from the cold start down are from before clients' sockets had one poller, and most are single trials. [`compare/trials.sh`](../compare/trials.sh) runs them, and [the journal](earlier-performance.md#starts-rebuilds-and-holds) describes each.

### Forty minutes

A full run has 25 minutes of warm-up, in which holds and ids reach their steady state, and 15 that are measured. The last run was of `4f1d1d7`.

| Offered/s | | What happened |
|--:|---|---|
| 180,000 | **missed** | The nodes had more files than descriptors, a fault that is mended. |
| 180,000 | **missed** | The p99 of writes was about 14 ms for 13 minutes of steady state. Then the host took nearly two cores, and the measured p99 was 154 ms. |
| 165,000 | **missed** | The p99 was 62 ms. We were building on the same machine. |
| 225,000 | stopped | The host began to take CPU away. |
| 150,000 | stopped | We ended it early. The p99 had been about 8.5 ms. |
| 225,000 | stopped | It was interrupted. The p99 had been 11 to 12 ms in the warm-up. |
| 150,000 | **missed** | It ran to its end while the host took eight cores on average. In the measured part every command was answered, at a p99 of 43 ms for reads and 57 for writes, and 43 µs each, with 3.4 million live holds. None of its 395 million answers was wrong. Just before, the floor had missed 20 ms on that machine too. |

The host is our explanation for three of these, and only a run on a machine that stays quiet can prove it.

```sh
shop="bin/larch bench --local --dir out/shop --profile larchmont --keys 900000000 --ledger out/ledger"
$shop --load-only    # five to ten minutes
$shop --reuse --rate 150000 --warmup 25m --duration 15m
```

### Alternating runs

The previous design and the first build with rows in files and rounds took turns on a quiet machine, three times. A trial lasted 45 s, with as many live holds as a long run (`--fill holds`) but far fewer ids, so it flatters both.

| | Round 1 | Round 2 | Round 3 | CPU µs a command at those rates |
|---|--:|--:|--:|--:|
| The previous design held | 105,000 or more | 60,000 | 75,000 | 78 to 118 |
| Rows in files held | 210,000 | **none** of 150,000 to 240,000 | 210,000 | 36 to 39 |

In round 2 the machine was a quarter slower, and the p99 was 21 to 25 ms at the three lower rates. Since clients' sockets have had one poller, single short trials have held 225,000 at 16.1 ms and 36 µs, and 270,000 at 15.5 ms and 32 µs.

### Where the time goes

This is a minute's profile of one node at 180,000 a second, with 4.1 million live holds, from before the poller. The node used 2.5 of its four cores. Of its look-ups, 41% missed the row cache, and next to none reached the disk.

| | µs a command | Of the CPU |
|---|--:|--:|
| Look-ups of rows and ids, of which reading pages from the page cache is 2.7 µs | 7.2 | 18% |
| Clients' streams: their sockets, decoding and replying | 6.6 | 16% |
| Stepping ranges | 4.5 | 11% |
| Other nodes' sockets and messages | 3.9 | 10% |
| Saves and compactions | 3.4 | 8% |
| Applying, without its look-ups and saves | 5.5 | 13% |
| Finding a command's range, admission and the row cache | 3.0 | 7% |
| The log | 1.8 | 4% |
| Go's scheduler, and the rest | 5.3 | 13% |

The tail limits the rate before the cores do: each node collects garbage for about 55 ms every 15 s, on one of its four cores. So we would next make less garbage.
At 30,000 a second nearly every command has a packet each way, which only fewer connections can save.

### A day of ids

Three nodes with 80 ranges and `--memory 640MiB` shared four busy cores, in one trial each of
`larch bench --profile larchmont --keys 144000000 --ranges 80 --rate 30000`. [The journal](a-day-of-ids.md) has the trials without a page cache.

| | CPU, µs a command | A node's peak memory | Its data | Rebuilding it |
|---|--:|--:|--:|--:|
| Few ids | 51 | 474 MiB | 1.0 GiB | 24 s |
| `--extra-ids 57000000` | 65 | 530 MiB | 3.5 GiB | 59 s |

## On small VMs

The hosts of these VMs set a tail of their own, so they are measured against the floor. Each node had 300 million rows, and trials lasted 15 s. [The journal](shop-on-vms.md) has every run.

| | The previous design | Goal | Measured | |
|---|---|---|---|---|
| Three four-core VMs, at 150,000/s | saturated at 80,000 to 90,000/s | twice the floor's p99 at most | All was answered, at a p99 of 74 ms to the floor's 18. A second set of VMs did not keep up | **missed** |
| The most that three eight-core VMs answer | | 1.7 times the four-core ones | 1.1 to 1.2 million a second, against 255,000 to 290,000. They were other machines, so not all of that is the cores | met |

## What the fast paths are worth

Larch took turns with itself under [`--no-fast-path`](../docs/architecture.md#the-fast-paths), on three VMs with the nodes pinned to four cores, 30 million rows and 1,800 ranges. Trials lasted 10 s.

| | Offered/s | CPU µs a command | p99 of writes, ms | Answered, in thousands a second |
|---|--:|---|---|---|
| With them | 225,000 | 22.7, 24.7, 25.2 | 37, 52, 51 | all |
| Without | 225,000 | 28.7, 29.7, 31.8 | 84, 40, 36 | all |
| With them | 500,000 | 14.6, 15.9, 15.4 | 80, 69, 93 | all |
| Without | 500,000 | 19.3, 19.0, 19.8 | 322, 88, 257 | 486, 499, 471 |

They save about a fifth of the CPU. These VMs held neither rate by the 20 ms rule, so their effect on the held rate is inferred and not measured.

## Trade-offs, built both ways

The journal has the numbers for [leases](leases.md), [applying inline](inline-apply.md), [two designs for holds](lazy-holds.md),
[a poller against goroutines](one-call.md), [two designs for a hot key](hot-key.md) and [the width of a client's window](one-admission.md#many-clients).
Speed was first compared with [the baseline](baseline.md), which is commit `e035359`.
