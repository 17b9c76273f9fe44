# The performance page gives today's figures, and this entry keeps the earlier ones

## The builds behind today's page

| | Commit |
|---|---|
| The previous design | `a21dd54` |
| The sitting with the floor, Redis, PostgreSQL and etcd; the fast paths; the Redis port on VMs | `4f1d1d7` |
| The seven full runs, in order | `db57854`, `2941a7c`, `382e566`, `5dba77e`, `1d667ea`, `61f3f2c`, `4f1d1d7` |
| The alternating runs | `e35a764` |
| Small VMs | `0b57636` |
| The short trials at 30,000, 225,000 and 270,000 a second with 900 million rows | Between `a45b6c5` and `0b57636`; we did not keep which |

## The page before that

What follows is that page as it stood at `0b57636`, with every run and the commit that it was made on. "This round" is the move of rows into files. [The performance page](../docs/performance.md) is current.

In Larchmont's shop, with 900 million rows a node, three nodes of four cores have held **210,000 commands a second in trials of 45 s**, in two runs of three. **No rate has yet been held for the full 40 minutes**: two runs at 180,000 both missed, the second when its host began to take CPU away.
In the same alternating runs, the median was 75,000 before rows were kept in files (`a21dd54`). A command takes about 43 µs of CPU, where it took 95 to 108.

A rate **holds** if the p99 of reads and of writes, counted from when a command was due, are both at most 20 ms. Every write is synced, every read is linearizable, and every answer is checked.
No run on this page had a wrong one. [Benchmarking](../docs/performance.md#measure-it-yourself) describes the traffic, and [Faults](earlier-faults.md) has the latency through each kind of trouble on a machine.

## The shop

The three nodes were pinned to four cores each of a quiet VM with 32 AMD EPYC cores and 126 GiB, with `--memory 4GiB`. The 48 clients had twelve other cores. All shared one disk, on which a sync took 0.4 to 0.5 ms,
and a bare round trip took 0.06 ms. Such a VM's speed varies by a quarter from one minute to the next, so compare only runs that alternated. [Small VMs](shop-on-vms.md) have a tail of their own.

| | `a21dd54` | Goal | Measured | |
|---|---|---|---|---|
| The rate held | 75,000/s | 2 × | 210,000/s in [short runs](#alternating-runs), which is 2.8 ×; two [full runs](#forty-minutes) at 180,000/s missed | **not confirmed** |
| Look-ups, in µs a command | 28 | a quarter | 7.2 | **narrowly missed** |
| Saves and compactions, likewise | 9.5 | a half | 3.4 | met |
| A start with cold caches, at 180,000/s | two minutes of refusals | within 20 ms after 10 s | [About 20 s in one trial, and over 30 s in another](#starts-rebuilds-and-holds) | **missed** |
| The page cache held to a quarter of the data | | half the rate, taken as 180,000/s | 90,000/s, at a p99 of 10.6 ms | met |
| A wiped node is rebuilt, at half that rate | 623 s, on small VMs | 90 s, with the p99 held | 77 s at 90,000/s, with a p99 of 17 ms | met |
| 20 million live holds, falling due at 100,000 a second | some late | none early or late, within memory | All were watched to their end, at 163,000 a second and in 3.2 GiB. None was seen early or late | met |
| The shop meanwhile | | three quarters of that rate | All of 135,000/s was answered, but at a p99 of 42 ms | **missed** |
| A restart with those holds | 19.6 s | 10 s | ready after 2.8 s | met |
| `RANGE` over 300 ranges, under overload | 25 s | 2 s | 0.2 and 0.3 s | met |
| `larch verify`, under overload | over three minutes | twice its idle time | 69 s; 111 s when idle, just after a start | met |
| Loading, in rows a second | 2.57 million | a tenth worse at most | 2.53 million, side by side | met |
| Bytes on disk, early in the first trial | 6.0 GiB | likewise | 6.2 GiB | met |
| [The benchmark in memory](#in-memory), at 850,000/s | held in two runs of three, at 11.9 to 12.4 µs | likewise | held in two of three, at 10.6 to 11.9 µs | met |
| 20,000 idle ranges, in cores a node | 0.038, 0.042, 0.045 | likewise | 0.047, 0.045, 0.057; side by side on another VM, 0.040 against 0.039 | **missed** on one machine |

The first column is from earlier measurements, except for the rate and the last four rows.

### Forty minutes

Each run had 25 minutes of warm-up, in which holds and ids reached their steady state, and 15 that were measured.

**The run of `2941a7c` at 180,000 a second missed**, with a p99 of 150 ms for reads and 154 for writes, at 44 µs a command. None of its 477 million answers was wrong.
For the 13 minutes from the fifteenth, with 4.1 million live holds, the p99 of writes in the median interval of ten seconds was 13.6 ms. Three minutes into the measured part, latency rose to 340 ms for half a minute, and then stayed near 25.
The kernel was then reporting 1.6 to 1.8 cores of steal time, where an earlier sample had shown none, and Larch's own CPU a command had not changed. We take the host for the cause, but only another run can show that.
The nodes had 3.2 GiB of memory each, and 41% of look-ups missed the row cache; next to none reached the disk.

An earlier run at that rate, on `db57854`, **missed too**, and we stopped it after 13 of its 15 measured minutes. The p99 of writes was over 20 ms in 47 of those 79 intervals of ten seconds. None of its 457 million answers was wrong.
The nodes had more files than descriptors, and [dropped a file's filter whenever they closed it](rows-in-files.md#the-full-run). The second run began on the data that the first had left.

```sh
shop="bin/larch bench --local --dir out/shop --profile larchmont --keys 900000000 --ledger out/ledger"
$shop --load-only    # five minutes
$shop --reuse --rate 180000 --warmup 25m --duration 15m
```

### Alternating runs

The two commits took turns, three times, each on data of its own. A trial lasted 45 s after 15 of warm-up. It had as many live holds as a long run (`--fill holds`), but far fewer ids, so it flatters both.
Each cell is the p99 of writes in ms, and then the CPU a command in µs. A rate that was missed is in bold.

| Commit | Offered/s | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|--:|
| `a21dd54` | 60,000 | 7.7; 103 | 11.0; 118 | 14.8; 129 |
| | 75,000 | 9.4; 86 | **21.8**; 108 | 15.7; 106 |
| | 90,000 | 14.6; 80 | **49**; 101 | **63**; 107 |
| | 105,000 | 12.5; 78 | **102**; 92 | **89**; 93 |
| `e35a764` | 150,000 | 11.4; 42 | **23.8**; 52 | 19.8; 41 |
| | 180,000 | 13.9; 37 | **20.7**; 48 | 12.4; 38 |
| | 210,000 | 19.7; 36 | **24.8**; 41 | 16.2; 39 |
| | 240,000 | **165**; 38 | **135**; 41 | **1,073**; 40 |
| The highest held: new; old | | 210,000; 105,000 or more | none; 60,000 | 210,000; 75,000 |

The medians are 2.8 times apart. In round 1 the ratio was at most 2, since the old commit held the highest rate that it was offered. In round 2 the machine was a quarter slower, and the new commit narrowly missed all three of its lower rates.
At 240,000 in round 3, 9% of commands went unanswered.

### Starts, rebuilds and holds

These are single trials of `9b9c758` on a quiet machine, unless another commit is named. [`compare/trials.sh`](../compare/trials.sh) runs each.

**A cold start.** All three nodes were started with nothing in the page cache, and were offered 180,000 a second 2.5 s later. They read their 17 GB from the one disk that they share, while commands need the same disk.
In one trial the p99 of writes was under 20 ms from the twentieth second, apart from one interval. In the other it was still 264 ms after 30 s. Offered 150,000 a second, `b08d218` was under 20 ms from the tenth second, apart from one interval at 21. With the files still cached, a restart was within 20 ms after 10 s.

**A quarter of the page cache.** Each node had 1.7 GiB for its 5.7 GiB of files, and 9 look-ups in a hundred reached the disk. The trial lasted 40 s. The VM's host may have cached the disk.

**A rebuild.** One node was killed and its folder deleted, at 90,000 a second. On `b08d218` all 2,099 ranges had three replicas again after 77 s. Before [its budget was raised](rows-in-files.md#cold-starts-and-rebuilds), that took 120 s.

**Twenty million holds** were made at 163,000 a second with a ttl of four minutes, and so fell due at that rate. One node was killed and restarted once they were all there. The trial began a minute later, and lasted three.
Its p99 was 35 ms for reads and 42 for writes. The generator had 8 GiB of memory by then, and reads suffered nearly as writes did, so we suspect its garbage collections. We have not shown that.

**Overload** was 400,000 a second. The nodes answered 396,000 of them at a p99 of 45 ms when `RANGE` ran, and 276,000 at a p99 of a second while `larch verify` did.

### Where the time goes

This is a minute's profile of one node at 180,000 a second, with 4.1 million live holds. It used 2.5 of its four cores.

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

The cores are not what limits the rate. The tail is: each node collects garbage for about 55 ms every 15 s, on one of its four cores. The load generator's own collection, every two minutes, delays commands by up to 170 ms, and is counted too.
We would try these next:

1. Make less garbage. Saves and merges allocated a third of it in this profile, and [now allocate two fifths less](rows-in-files.md#cache-misses-and-garbage).
2. Serve all of a node's sockets from one poller, which [should save up to two cores of twelve](rounds.md).

### Other traffic

These are three alternating trials of 8 s each, with 2 million keys and one client, on an eight-core VM where each node had two cores. Each cell is the p99 of writes in ms, and then the CPU a command in µs.

| | `a21dd54` | `2941a7c` |
|---|--:|--:|
| 2,000/s | 6.4 to 7.5; 718 to 743 | 5.4 to 7.0; 716 to 751 |
| 20,000/s | 10.4 to 11.7; 138 to 149 | 7.5 to 9.5; 125 to 136 |
| One hot key, 50,000/s | 30.0 to 30.3; 57 to 59 | 19.7 to 21.5; 39 to 40 |
| A sale, 100,000/s (two trials of the new commit) | 17.9 to 18.4; 29 | **20.4, 21.1**; 28 |
| The Redis port, pipelined, 60,000/s | 14.5 to 18.4; 49 to 50 | 12.1 to 13.9; **52 to 56** |
| The Redis port, not pipelined, 20,000/s | 8.3 to 10.8; 139 to 146 | 8.3 to 11.5; **170 to 177** |

The figures in bold are worse than before. In the sale the median read also rose from 3.5 to 6.6 ms, since reads now wait for a [round](../docs/architecture.md#rounds) as writes do.

## In memory

The rest of this page is the first benchmark: 20 million rows that are nearly all cached, holds of five seconds, and one client that sends large batches.

**The machine**, unless another is named, was an otherwise idle VM with 32 AMD EPYC cores. Overwriting 4 KiB and syncing it
took 0.10 to 0.20 ms at the median and 0.19 to 0.35 ms at the p99. All servers share that disk and talk over loopback, so a
real network or a slower disk will add to every latency here. The host made the VM wait for less than 5 CPU-seconds in
any run, except where noted.

## This round against the last

These are alternating runs on a quiet machine, three of each commit, in trials of 20 s. Each cell is the p99 of writes in ms in the three runs, and then the CPU a command in µs.

| Offered/s | `a21dd54` | `9b9c758` |
|--:|---|---|
| 700,000 | **26.1**, **41.2**, **45.8**; 14.4 to 15.5 | 14.7, 15.4, **48.4**; 11.6 to 12.5 |
| 850,000 | 19.2, 14.5, **25.0**; 11.9 to 12.4 | 15.0, 14.8, **26.5**; 10.6 to 11.9 |

The lower rate was the first trial after the load. The median read has risen from about 4.3 to 7.3 ms, since reads now wait for a [round](../docs/architecture.md#rounds), and the median write has fallen from about 9 to 7.6.
The host made the VM wait longer in the new commit's runs, which also included the shop's trials: 32 to 60 CPU-seconds.

## The first round

On `7c40c94`, three nodes of four cores held **700,000 commands a second for 13 minutes** on 20 million keys, in one run at default
settings, with every write synced, every read linearizable and every answer checked. On a slower machine they held 350,000 for 15 minutes, three times. In trials of a minute they held **810,000 to
1,110,000**, at 9 to 12 µs of server CPU a command, which is 3.6 to 5.4 times the first working version. The earlier `6ae6f15` held four
times as much as three Redis shards and thirty times as much as etcd, side by side; the peers were not run again. Reads at low rates, the pipelined
Redis port and the step to eight cores miss their goals, and 1.2 million a second does not hold. No run on this page had a
wrong answer.

Larch is commit `6ae6f15` below, unless another is named.

## Side by side

Each system had three sets of four cores, and the load twelve others: 20 million keys, 500 ranges, a 30 s id window, and
**trials of 60 s**, not the two minutes that we aimed at. Rates were tried a tenth apart, which is why they recur.

### `7c40c94` and the baseline

These are alternating runs on a quiet machine, the baseline first. Larch's searches began at 900,000 and the baseline's at 252,000.

| System | Round | Held/s | p99 ms, read / write | CPU µs | Largest process, MiB | Next rate up, and its write p99 |
|---|--:|--:|--:|--:|--:|--:|
| **Larch `7c40c94`** | 1 | 1,000,000 | 9.7 / 19.7 | 10.2 | 3,626 | 1,110,000: 25 ms |
| | 2 | 1,110,000 | 8.9 / 17.5 | 9.1 | | 1,230,000: 27 ms |
| | 3 | 810,000 | 8.3 / 16.4 | 11.8 | 3,307 | 900,000: 25 ms |
| Larch, baseline `e035359` | 1 | 184,000 | 4.8 / 8.8 | 45.0 | 3,630 | 204,000: 22 ms |
| | 2 | 204,000 | 6.3 / 11.5 | 43.4 | 3,642 | 227,000: 29 ms |
| | 3 | 227,000 | 5.7 / 10.6 | 38.2 | 3,632 | 252,000: 25 ms |

- **The rounds differ by more than a third**, and the worst is no better than `6ae6f15`'s below. Those two commits did not take
  turns, so these tables do not show that one is faster.
- A search begins soon after the load, when [the tail is at its worst](#less-to-collect), and turns downwards if its first trial fails.
  That happened in Larch's round 3, and in all of the baseline's.
- Larch's round 2 reached our time limit after its last trial, and so lacks the final audit of every count, and its memory.
- In round 1, a 3 s trial of Larch at only 700,000 had a write p99 of 31 ms. During that round of the baseline, the host made the VM wait 10 CPU-seconds.
- The baseline was driven by the present generator and client. It loaded in 128 to 139 s, and Larch in 52 to 55.

### `6ae6f15`, the baseline, Redis and etcd

These were measured earlier. The systems took turns in the order shown, round 1 on one VM and the others on a second of the same kind.

| System | Round | Held/s | p99 ms, read / write | CPU µs | Largest process, MiB | Next rate up, and its write p99 |
|---|--:|--:|--:|--:|--:|--:|
| **Larch `6ae6f15`** | 1 | 900,000 | 9.9 / 19.7 | 11.2 | 3,385 | 1,000,000: 30 ms |
| | 2 | 810,000 | 8.8 / 17.9 | 12.2 | 3,355 | 900,000: 24 ms |
| | 3 | 810,000 | 8.9 / 17.2 | 12.5 | 3,339 | 900,000: 56 ms |
| Larch, baseline `e035359` | 1 | 227,000 | 8.8 / 17.8 | 41.5 | 3,643 | 252,000: 45 ms |
| | 2 | 204,000 | 9.3 / 19.2 | 44.8 | 3,644 | 227,000: 35 ms |
| | 3 | 227,000 | 8.4 / 16.8 | 39.9 | 3,638 | 252,000: 23 ms |
| Redis 7.0, three shards of three | 1 | 177,000 | 6.6 / 12.4 | 22.3 | 790 | 197,000: 21 ms |
| | 2 | 143,000 | 7.4 / 15.9 | 26.5 | 778 | 159,000: 28 ms |
| | 3 | 197,000 or more | 7.7 / 18.0 | 20.8 | | stopped |
| etcd 3.7, batched, 1 million keys | 1 | none; stopped | | | | 29,600: 25 ms |
| The same, 200,000 keys | 2 | 26,600 | 10.8 / 18.3 | 157 | 1,536 | 29,600: 27 ms |
| | 3 | 26,600 | 9.0 / 16.5 | 154 | 814 | 29,600: 96 ms |

![p99 against the rate offered](earlier-latency.svg)

The chart is of this table, without `7c40c94`. A dot is a trial, and a line follows a system's median round. Below the rate that held, most trials are of 3 s.

Read the table with these in mind:

- **The peers are limited by their tails, not by what they can answer.** Until their trials were given up, after 9 and 17 s,
  Redis kept up with 300,000 a second, at 15 µs a
  command and a p99 of 39 ms, and etcd with 50,000, at 82 µs and 46 ms. Against those rates, Larch's worst round is 2.7 times
  Redis and 16 times etcd. At about 250,000 a second Redis is the cheaper, 18 µs against 29 to 31, and it needs far less memory.
- We tried to shorten those tails by having both forget ids in smaller bursts. For etcd it made no clear difference, for Redis
  we have no clean comparison, and the cause of their slow seconds is not known. An expert might get more from either.
- etcd had a hundredth of the keys in the rounds that count, which favours it. Redis's keys are loaded without ids.
- The two runs marked "stopped" reached our time limit, and so lack the final audit of every count.
- Trials follow each other on one cluster, so one that fails may spoil the next. That goes for every system.
- In round 2, a 3 s trial of Larch at only 567,000 had a write p99 of 31 ms: single seconds are often over the limit.
- During round 3 of Larch and the baseline, the host made the VM wait 16 CPU-seconds.
- The baseline was driven by `6ae6f15`'s generator and client. It loaded in 139 to 149 s, Larch in 56 to 61, and Redis in 35 to 39.

```sh
git worktree add ../baseline e035359 && make -C ../baseline build
make compare ROUNDS=3 FLAGS="--profile ordinary --systems larch,baseline,redis,etcd-batched --baseline ../baseline/bin/larch \
  --redis-shards 3 --keys-of etcd-batched=200000 --duration 60s --from 'larch=900000;baseline=252000;redis=219000;etcd-batched=32900'"
```

We ran each row of both tables as an invocation of its own. The peers began higher than this in round 1, and at their last held rate in round 3.

## Long runs

These have 20 million keys, 500 ranges and default settings, so an id window of ten minutes. Latencies are p50 / p99 / p99.9 / slowest, in ms.

### Thirteen minutes

One run of `7c40c94` on the quiet machine, where our time limit did not allow the 15 minutes that we aimed at. No other rate was tried for so long there.

| Offered/s | | Reads | Writes | CPU µs | Memory, MiB | Answers |
|--:|---|--:|--:|--:|--:|--:|
| 700,000 | held | 3.8 / 7.4 / 13 / 52 | 8.0 / 14.5 / 29 / 125 | 13.6 | 3,339 to 3,406 | 578 million |

Memory is the largest node's highest in each minute; its peak, the load included, was 3,620. The tail did not grow: the write p99 was over 20 ms in 84 of the 780 seconds,
12 of them in the first minute and 2 to 8 in each of the others. By the end 0.9 GB was live, and marking took 71 to 83 ms every 14 s. The host made the VM wait 19 CPU-seconds.

```sh
bin/larch bench --local --keys 20000000 --ranges 500 --audit written --warmup 5s --duration 13m --rate 700000
```

### Fifteen minutes

These ran on **another machine**: a VM of 32 Intel Xeon cores, where the nodes had twelve and the load eight. The rest ran a soak and other
tests on the same disk, except during the later part of `7c40c94`'s second run and all of its third. Its cores seem about half as fast, but we did not compare
them directly. The two commits did not take turns, and no higher rate was tried for so long.

| Commit | Offered/s | | Reads | Writes | CPU µs | Peak memory, MiB | Answers |
|---|--:|---|--:|--:|--:|--:|--:|
| `7c40c94` | 350,000 | held | 3.8 / 8.1 / 21 / 93 | 6.8 / 14.0 / 34 / 129 | 23.5 | 3,372 | 343 million |
| | 350,000 | held | 3.6 / 7.7 / 16 / 94 | 6.5 / 13.0 / 29 / 127 | 21.9 | 3,483 | 343 million |
| | 350,000 | held | 3.8 / 8.1 / 25 / 119 | 6.8 / 14.0 / 38 / 184 | 23.2 | 3,456 | 343 million |
| `6ae6f15` | 350,000 | **missed** | 4.1 / 10.0 / 32 / 116 | 7.4 / **21.6** / 62 / 322 | 24.5 | 3,584 | 343 million |
| | 300,000 | held | 3.7 / 8.5 / 36 / 137 | 6.6 / 15.5 / 55 / 164 | 26.8 | 3,366 | 297 million |
| | 300,000 | held | 3.6 / 8.1 / 25 / 122 | 6.4 / 14.2 / 44 / 141 | 25.7 | 3,367 | 297 million |

By the end of a run at 350,000, marking took 63 to 116 ms every 25 s; on `6ae6f15` it had taken 200 ms every 11.6 s.
Ids are kept for two windows, so in no long run had any yet been forgotten (in the
trials of a minute they were), and the peers were not run in this shape.

```sh
bin/larch bench --local --keys 20000000 --ranges 500 --audit written --warmup 5s --duration 15m --rate 350000
```

## Less to collect

`ea1a5d0` makes [less garbage and has a smaller block cache](less-to-collect.md) than `5a6a639`. These are alternating runs on a quiet
machine, of 125 s at 800,000 a second, with 20 million keys and default settings.

| Commit | Round | | p99 ms, read / write | Write p99.9 | Seconds with a write p99 over 20 ms | CPU µs | Largest process, MiB |
|---|--:|---|--:|--:|--:|--:|--:|
| `5a6a639` | 1 | missed | 16.6 / 36.9 | 119 | 67 | 12.6 | 3,392 |
| | 2 | missed | 42.5 / 200.7 | 578 | 79 | 12.2 | 3,316 |
| | 3 | missed | 11.6 / 24.2 | 49 | 56 | 12.7 | 3,323 |
| `ea1a5d0` | 1 | held | 10.1 / 19.2 | 47 | 25 | 12.4 | 3,647 |
| | 2 | **missed** | 20.5 / 51.5 | 132 | 50 | 11.9 | 3,408 |
| | 3 | held | 10.2 / 19.7 | 42 | 31 | 12.5 | 3,630 |

The later commit had the shorter tail in each round, though its worst round is worse than two of the other's. By the end a node collected every 14 to 18 s, not every 7 or 8, with
0.6 GB live, not 0.7 to 0.8. **At default settings, 800,000 a second is on the edge.** Slow seconds are commonest in the first half minute or so after the load, above
all in round 2, and we do not know why. In round 3 of `5a6a639` the host made the VM wait 10 CPU-seconds.

```sh
GODEBUG=gctrace=1 bin/larch bench --local --dir /tmp/shop --keys 20000000 --ranges 500 --audit written \
  --warmup 10s --duration 125s --rate 800000
```

## More cores

One search each, on 2 million keys in trials of 10 s, so these are rough.

| Cores a node | Held/s | p99 ms, read / write | CPU µs | |
|--:|--:|--:|--:|---|
| 2 | 365,000 | 8.6 / 15.2 | 11.9 | 500,000 came close, at 10.2 / 21.8 |
| 3 | 790,000 † | 9.8 / 18.4 | 9.2 | |
| 4 | 1,080,000 | 9.1 / 17.3 | 9.4 | 1,200,000 was given up after 3 s, at 22 / 44 |
| 6 | 875,000 † | 6.6 / 12.7 | 14.0 | It kept up with 1,330,000 for 10 s, at 31 / 38, and then failed three lower rates at once |
| 8 | 875,000 | 8.6 / 12.3 | 13.0 | Only eight cores were left for the load |

† The host made the VM wait 46 CPU-seconds in the 137 s that the runs with this mark took, here and below.

From two cores to four the rate at least doubles. **Beyond four we have shown no gain.** With eight, the generator had fewer
cores than it needs for such rates and fell behind, so that row may measure the generator; with six, the host was busy.
It would take separate machines to tell whether the nodes would do better.

## The goals

Rows from the Redis port down are single runs, and on 2 million keys unless they say otherwise.

| | Goal | Measured | |
|---|---|---|---|
| Rate held, Go client | 10 × etcd, 1.5 × Redis | `6ae6f15`'s worst round over the peer's best: 30 × etcd, 4.1 × Redis | met, in trials of 60 s |
| 20 million keys for 15 minutes | p99 20 ms | [above](#long-runs) | `7c40c94`: at 350,000/s in three runs of three, on a slower machine; on the quiet one at 700,000/s, but for 13 minutes |
| Server CPU a command | 35 µs | `7c40c94`: 9.1 to 11.8 µs, 13.6 for 13 minutes, and 21.9 to 23.5 on the slower machine | met |
| Memory | flat, within `--memory` | at most 3,620 MiB of 4,096 in the long runs of either commit | met |
| A tenth of the held rate | p99 1 ms read, 3 ms write | For 3 s in each round. `7c40c94`: 1.4 / 2.3, 1.6 / 2.5 and 1.6 / 2.6 ms. `6ae6f15`: 1.5 / 2.3, 1.7 / 2.9 and 1.9 / 4.1 | reads **missed**; writes met on `7c40c94` |
| Redis port, pipelined | 60% of the Go client | 500,000/s † for 10 s, at 12.9 ms and 18 µs: 46% of the client's 1,080,000. On `fe77cb6`, three runs gave [41%](redis-port.md) | **missed** |
| Redis port, 2,000 connections unpipelined | report it | on `c8bc6f5`, 200,000/s for 5 s, the most that we offered: p99 11.7 / 15.6 ms, 52 µs | not repeated |
| One key with 100,000 live holds | 100,000 writes/s | 100,000 at a p99 of 8.5 ms, and 300,000 at 20.0 ms, for 15 s each | met |
| 70% of the held rate, with splits, snapshots and a rebalance | p99.9 50 ms | 630,000/s † for 20 s, with 90 splits and a fourth node that joined and took 96 replicas: p99.9 10 ms read, 19 ms write, slowest 268 ms. That is 70% of the best round, but 58% of what holds on so few keys | met, on fewer keys |
| A node killed at that rate | | slowest command 88 ms †; p99.9 16 / 30 ms; all answered. A killed process closes its connections; a machine that loses power costs [about 2 s](earlier-scale.md) | |
| Uniform keys, data ten times `--memory` | a third of the skewed rate | on earlier commits and [other machines](earlier-scale.md#real-density), with 400 million keys: 35,000 to 90,000/s, 0.4 to 0.7 of the skewed rate on the same data. None of those rates holds the p99 | the ratio met, the latency **missed** |
| Eight cores a node | 1.7 × four | 0.8 ×, with the generator short of cores | **missed** |
| 1.2 million a second on three nodes | p99 20 ms | `7c40c94`, on 20 million keys: 1,110,000 held for 60 s in one round of three, and 1,230,000 was then given up after 24 s, at a write p99 of 27 ms | **missed** |

```sh
bench="bin/larch bench --local --id-window 30s --audit written --warmup 1s"
small="$bench --keys 2000000 --ranges 500"
$small --probe 0 --duration 10s --cores 4 --from 1080000
$small --probe 0 --duration 10s --via redis --from 500000
$small --via redis-unpipelined --rate 50000,100000,150000,200000 --duration 5s
$bench --keys 1000 --ranges 3 --profile hot --rate 100000,300000 --duration 15s
# Meanwhile: larch start --join on four other cores, nine larch splits of ten keys, and kill -9 in the second trial.
$small --dir /tmp/shop --catalogue c --rate 630000,630000 --duration 20s
```

## What stands in the way

**Of 1.2 million a second: the tail, and then the CPU.** In round 1 of `7c40c94`, at 1,000,000 a second, the median write took 9 ms, but
one second in four had a p99 over 20. Where we have traced such seconds, they were the garbage collector's:
see [the tail](the-tail.md) and [less to collect](less-to-collect.md). At 1,230,000 a command cost 8.9 µs, which is eleven of the twelve
cores, and we have not shown that more cores help.

The next things to try are to take Pebble's block cache off the Go heap, since it is still two fifths of what is marked, and to
measure eight cores with the load on machines of its own.

**Of low latency: the crossings.** At a tenth of the held rate the median read takes 0.8 to 0.9 ms, which includes the generator's own
gathering of commands, and a round trip to a follower. A busy node also waits for a beat, to save CPU: see
[when a connection writes](send-policy.md).

**Of the Redis port: replies in order.** A pipeline is as slow as its slowest write, so the port's p99 is about the client's p99.9.

## Trade-offs, built both ways

Each alternative is in the history, followed by its revert, and `f6dc976` has them all behind `LARCH_TRY`. Figures are
medians of three alternating runs of 5 s; the journal has each run. They were made on that commit, before the latest gains;
since then a node that is not busy [writes and syncs at once](send-policy.md).

| | 30,000/s: p99 ms, read / write | CPU µs | 600,000/s: p99 ms | CPU µs |
|---|--:|--:|--:|--:|
| `f6dc976` as it stood | 5.3 / 6.8 | 60 | 8.1 / 14.8 | 14.8 |
| [Leases](leases.md) in place of confirmed reads | 2.8 / 6.7 | 63 | 5.3 / 15.4 | 14.5 |
| [Applying inline](inline-apply.md) | 5.3 / 6.6 | 64 | 8.3 / 15.3 | 15.4 |
| [Ids beside their rows](plain-ids.md), without filters | 5.8 / 7.6 | 73 | 34 / 219 | 19.5 |
| [Syncing at once](at-once.md) | 4.8 / 5.2 | 77 | 9.0 / 15.5 | 15.6 |
| Syncing and proposing at once | 4.8 / 5.5 | 83 | 11.1 / 17.0 | 16.5 |

The wire's choices are in [the peer protocol](peer-protocol.md) and [when a connection
writes](send-policy.md).

```sh
git checkout f6dc976 && make build
LARCH_TRY=lease bin/larch bench --local --keys 2000000 --ranges 500 --rate 30000,600000 --warmup 1s --duration 5s
```
