# The redesigned path, measured beside 950f4fe and Redis

> Figures and changes after `d5ea168d` on this page are of code that did not land: see [the patch](patches/unlanded-speed-work.patch).

**The problem.** 950f4fe had just held the shop at 250,000 commands a second for 40 minutes, at 33 µs a command, and its profile was flat.
The goal was three times that rate at 12 µs, and twice Redis's. So each stage was redesigned, and [the index](README.md#speed) has an entry for each.
This page has the measurements of the whole.

## Forty minutes: twice the rate

f97c767 held 500,000 commands a second, at 16.9 µs. **That is twice 950f4fe's rate, where the goal was three times, at 12 µs.** The two ran on different VMs.
[Rarer collections and staggered expiries](the-aged-tail.md) are the likely difference from the miss below, since the CPU is the same. An offer of 650,000 had already missed in its second minute.

It had 900 million rows a node, default settings, a ledger, and 19 cores for the generator. d5ea168 had loaded the rows.

| | The usual two seconds' p99 of writes, ms | Those above 20 ms | Cores that the host took |
|---|--:|--:|--:|
| Minutes 0 to 25 | 15.9 | 141 of 750 | 0.2 |
| **Minutes 25 to 40, which count** | 16.3; **18.9 over the whole** | 96 of 450 | 0.3, and 1.5 in the worst minute |

It checked 1,313 million answers and read back 102 million keys. None was wrong, none of 10.9 million expiries was late, and `larch verify` passed afterwards.
No command was given up. Twenty-one attempts were refused, in the first seconds.

The warm-up was not quiet. Five of the generator's cores also ran tests at idle priority, from minute 6 to minute 20. In minute 3, writes had a p99 of about 100 ms for half a minute,
while the host began to take CPU. We did not trace that, and **such a spell in the measured minutes would have failed the run.** It is one run, with a margin of 1 ms.
The history gave way as the disk filled, and ended at 910 s.

## Forty minutes: a miss

643d885 was offered 500,000 commands a second, with 900 million rows a node, default settings and 19 cores for the generator.
An earlier build had loaded the rows and 30 million ids. There was no ledger, so the first answer about each key was believed.

| | The p99 of reads / writes, ms | CPU µs | Look-ups that missed the pool | Live holds | Cores that the host took |
|---|---|--:|--:|--:|--:|
| Seconds 30 to 50 | 11 / 15 | 15 | 2% | 1 million | 0.2 |
| Minutes 1 to 15 | Often overloaded; 266,000 answers a second at worst | 18 to 35 | 2 to 19% | | 0.7 to 2.5 |
| Minutes 16 to 25 | Writes mostly 23 to 50 | 18 | 7 to 10% | 10 million | under 0.1 |
| **Minutes 25 to 40, which count** | **15.1 / 22.4** | 16.8 | 11.5% | 11.4 million | 0.05 |

It checked 1,260 million answers and read back 107 million keys. None was wrong, and none of ten million expiries was late.
The warm-up gave up 58 million commands, and the measured part none. So the run made a few percent fewer ids than it should have.
The host's taking began and ended with other trials of ours on a second VM, which probably shared that host. For the first five measured minutes, a compiler also used the one spare core.

**What we got wrong.** We chose the rate as a safe two thirds of what short trials held. But short trials have few holds, few runs and rare collections.

**What to do next,** by profiles and a trace from the warm-up:

- **Collections make the tail.** Each node collected every 11 s, and marked for 85 ms. So one of the three was marking for 2% of the time, which is more than a p99 allows.
  In the trace, goroutines waited 11 to 24 ms for a processor during a marking, and hardly ever over 10 ms before it.
- **A node made 57 MB of garbage a second.** Indexes of runs that were loaded were 18% of it, buffers for large frames 16%, Pebble's table builders 13%, and kept copies of messages 6%.
- **Sockets, syncs and file reads are a quarter of the CPU.** Look-ups are a sixth, merges an eighth, and settling rows 4%.
- **The generator and its clients cost 19 µs a command,** against 10 in short trials at twice the rate.

Each node wrote 72 MB a second. One node's history fell from 5.1 GB to 4.7 in the last ten minutes, as the shared disk filled, and 14 GB stayed free.
Two things were not traced. That node's `larch_history_window_seconds` read an hour both times. And it once logged "no space left on device",
probably for a compaction of Pebble's that had no claim on room.

## Short trials

These ran on idle VMs with 32 AMD EPYC cores. Each sitting had a VM of its own, so compare only within a table or a row.
The two builds took turns three times. Nothing was filled beforehand, and no answer was wrong. A cell has the three p99s of writes, in ms.

### Beside Redis 8.8

2363cd3, in `make compare`: 4 s of warm-up and 8 s measured, with 50 million rows for Larch and 5 million for Redis. The host took no CPU to speak of.

| Offered/s | 950f4fe, Go client | Now, Go client | Now, Redis port | Redis | The floor |
|--:|---|---|---|---|---|
| 225,000 | | | | 7, 9, 7 | |
| 300,000 | 13, 11, **71** | | | 8, 9, 9 | |
| 375,000 | 12, 17, **59** | | | 15, 19, 18 | |
| 450,000 | | | 18, **154**, **26** | 19, **24**, **21** | |
| 600,000 | | **20.5**, **36**, 16 | 16, 14, 12 | | |
| 750,000 | | 11, 10, 10 | **29**, **30**, **33** | | |
| 900,000 | | 11, 15, 19 | | | |
| 1,050,000 | | 17, 16, 17 | | | |
| 1,200,000 | | | | | 6, 6, 6 |
| CPU µs a command, at the last rate | 17 to 20 | 8.3 to 8.5 | 12 | 16 | 2 |
| The generator's, with its clients | 19 to 24 | 10 | 3 | 5 | 2 |

Neither Go client was offered enough to fail, so 2.8 is a ratio of two lower bounds. On another VM, with 120 million rows, 950f4fe held 300,000 three times and 375,000 once.
Larch's first trial follows its load at once, and often missed. We suspect that the load's last files delay the log's syncs, and did not trace it.

### The other ways in

6366dfa: 2 s of warm-up and 5 s measured, on 10 million rows. Each build had its own generator.

| | 950f4fe | Now |
|---|---|---|
| Redis, pipelined | 225,000: 17, 10, 10. 300,000: 24, 16, 16 | 450,000: 9, 27, 9. 600,000: 14, 13, 14 |
| Redis, unpipelined | 80,000: 7, 7, 7. 110,000: 10, 9, 7 | 160,000: 12, 12, 13. 220,000: 19, 17, 47 |
| gRPC, by its library | 45,000: 27, 9, 8. 70,000: 553, 11, 15 | 90,000: 6, 22, 6. 140,000: 21, 9, 9 |
| One key at 200,000 | 25, 15, 18 | 25, 15, 21 |
| Its answers a second, of 300,000 | 189,000, 230,000, 253,000 | 263,000, 244,000, 247,000 |
| Medians at 30,000, read / write, ms | 3.9 / 4.5 | 0.7 / 1.4 |
| CPU µs a command there | 81 | 152 |

950f4fe was not at its limit without pipelining, so twice its rate is not shown there. The hot key has hardly gained, and the goal was 600,000.

### Single changes

Each commit beside its parent, on 60 to 120 million rows. A cell has CPU µs a command. The other changes were timed only on a busy machine, and their entries say how.

| Change | Offered/s | Before | After |
|---|--:|---|---|
| Carts, ticks and the history, before any of this work | 300,000 | 25.2, 23.9, 25.3 | 27.8, 26.2, 25.8 |
| [Followers install saves](installing-saves.md) | 225,000 | 29.6, 26.9, 28.7 | 27.8, 24.7, and 30.8 while the host took CPU. The p99.9 rose from 16 to 28 ms. |
| [Replication by rounds](replication-by-rounds.md) | 225,000 | 26.4, 24.5, 22.1 | 20.9, 20.7, 19.8 |
| [The buffer pool](buffer-pool.md) | 500,000 | 18.5, 18.3, 19.0 | 16.7, 16.7, 16.5 |
| A profile-guided build | 750,000 | 10.0, 9.7, 10.6 | 9.6, 9.9, 10.2 |

In the buffer pool's sitting the host was taking CPU, and three of six trials at 750,000 collapsed, on both builds. The generator was mended afterwards, and no later short trial did so.

**The profile-guided build is not kept.** Its gain is within the noise, though the host took more CPU from its runs. A quarter of the profile is system calls,
and much of the rest is cache misses, which inlining does not shorten.

**A fifth processor on four cores did not help.** On 900 million rows at 750,000 a second, one trial of 40 s each, the p99 of writes was 28 ms at 11.8 µs with `--cores 4`, and 46 ms at 12.2 µs with `--cores 5`.

### With merges, joint consensus and the hot key's pipeline

4e36fb5 and 7934896 took turns on 40 million rows, for 8 s at each rate, and then on one key for 3 s. Our other VM was running tests on the same host,
so only the last run was quiet, and the pairs do not compare the shop's speed. A cell has the p99 of writes in ms, or in bold the answers a second if they fell behind.

| Build | Cores that the host took | The shop at 750,000 | At 1,050,000 | One key at 200,000 | At 400,000 | At 600,000 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 5.0 | **564,000** | 57 | 262 | **159,000** | **131,000** |
| After | 6.2 | **318,000** | **221,000** | 7 | 17 | **395,000** |
| Before | 4.4 | 111 | **384,000** | 198 | **179,000** | **154,000** |
| After | 2.1 | 31 | **410,000** | 13 | 35 | **339,000** |
| Before | 2.2 | 38 | 37 | 18 | **247,000** | **246,000** |
| After | 0 | 16 | 15 | 6 | 11 | 31 |

The last run cost 8.1 µs a command at 1,050,000. No answer was wrong. When either build fell behind, it answered far less than it had held.
We did not trace how much of that was the host, and how much the callers' repeats.

## The other goals, before the release

950f4fe and a124f0c took turns three times on a VM with 32 AMD EPYC cores. **Only the first half of the sitting was quiet.** From the new build's second run on,
except for its hot key, the host took up to 12 cores. We did not find out for whom. So most of the new build's quiet figures are single trials. No answer was wrong in any run.

```sh
bench="bin/larch bench --local --memory 4GiB"
shop="$bench --profile larchmont --time-scale 60 --fill none --id-window 24h --ranges 500 --keys 10000000"
$shop --rate 300000 --warmup 3s --duration 16s --fault slow-cpu,kill,freeze,power-cut
$shop --rate 300000 --warmup 5s --duration 30s --fault roll      # and cut-off, with 16s
$shop --rate 300000 --warmup 4s --duration 69s --fault-for 60s --fault overload
$bench --warmup 2s --duration 3s --profile hot --keys 1000 --ranges 3 --rate $rates
$shop --warmup 2s --duration 3s --dir loaded --reuse --via $via --rate $rates      # after --load-only
checkouts -duration 3s -rates $rates                             # with larch dev on twelve cores
```

### Faults at 300,000 a second

That is 60% of the rate that held for forty minutes, but on a ninetieth of the rows, with few holds and ids. A cell has the slowest command in ms,
the worst p99 of any second after the fifth, and the commands that were given up or never sent.

| | Run 1: quiet | Run 2: the host took 2 to 7 cores | Run 3: it took one |
|---|---|---|---|
| A node runs for half of the time | 124 / 7 / 0 | 387 / 27 / 0 | 194 / 18 / 0 |
| It runs freely | 28 / 16 / 0 | 94 / 33 / 0 | 35 / 21 / 0 |
| A node is killed | 81 / 9 / 0 | 247 / 51 / 0 | 179 / 21 / 0 |
| It restarts | 71 / 11 / 0 | **5,865 / 4,555 / 1,035,000** | 116 / 25 / 0 |
| A node is frozen | 463 / 12 / 0 | **4,882 / 340 / 152,000** | **1,229 / 19 / 147** |
| It thaws | 27 / 10 / 0 | **2,540 / 389 / 47,000** | 76 / 20 / 0 |
| A node loses power | 81 / 9 / 0 | **2,081 / 211 / 159,000** | 137 / 18 / 0 |
| It boots | 146 / 12 / 0 | **553 / 126 / 97** | 248 / 39 / 0 |
| Three planned reboots | 25 / 13 / 0 | 242 / 44 / 0 | 48 / 23 / 0 |
| A node is cut off | 569 / 9 / 0 | **811 / 20 / 216** | |
| It is reconnected | 20 / 9 / 0 | 90 / 37 / 0 | |
| A minute at three times the load | 153 / 113 / 0 | | |
| The usual load again | 33 / 11 / 0 | | |
| A sale: that store's writes | | 112 / 77 / 0 | |
| The other store's | | 243 / 77 / 0 | |
| A slow disk | | 395 / 176 / 0 | |

The quiet run met every goal that it tried. But 900,000 a second was no overload: nothing was refused. The sale and the slow disk had 41 million rows and a build with failpoints,
and never ran quietly. Run 3 ran out of time. No page cache was emptied.

### Rates

A cell has each run's p99 in ms: the worse of reads and writes, or of reserve and commit. Brackets mark a run from which the host took 0.2 cores or more.

| Thousands a second | 950f4fe | a124f0c |
|---|---|---|
| One key | 150: 492, 11, (19) | 200: 6, 6, (9). 300: 7, 9, (34) |
| | 200: 1,122, 13, (1,278) | 400: 10, 10, (709). 500: 28, 19.7, (2,605) |
| | 300: 2,261, 181, (5,243) | 600: 1,180, 50, (5,440) |
| Redis, unpipelined | 80: 15, 11, (406). 110: 14, 12, (1,253) | 110: 8, (38), (28). 160: 10, (2,621), (67) |
| | 140: 16, 58, (1,704). 170: 28, 26, (1,671) | 220: 15, (3,080), (1,004). 280: 17, (3,047), (987) |
| gRPC, by its library | 45: 4, 5, (48). 60: 28, 7, (42) | 60: 5, (758), (15). 120: 6, (3,392), (22) |
| | 75: 10, 8, (934). 90: 352, 9, (2,605) | 150: 7, (2,556), (27). 180: 9, (2,884), (34) |
| Carts | 4: 12, 12, (41). 6: 11, 13, (47) | 8: 13, (441), (38). 12: 9, (218), (28) |
| | 8: 15, 16, (57). 12: 18, 22, (57) | 16: 16, (1,318), (28). 24: 14, (not reached), (36) |

- **One key misses its 600,000** by a sixth to a third. Offered that, it answered 452,000, 595,000 and (41,000).
- **The other three held twice 950f4fe's best, in one quiet trial each.** None was offered more, and with gRPC and carts 950f4fe also once held the most that it was offered. So those ratios are rough.
- **Stolen time still brings a collapse.** With 11 cores taken, the unpipelined port answered 31,000 of 160,000 a second, and then about 1,000 or fewer. With one taken, the overloaded hot key
  answered a tenth of what it holds. We did not trace either, nor separate the nodes' part from the generator's.

### TLS and the history

A cell has the p99 in ms, and CPU µs a command. The host took one to three cores from the bracketed run.

| Offered/s | The defaults | TLS and a token | `history 0` |
|--:|---|---|---|
| 500,000 | 10 / 10.7, (57 / 14.2) | 9 / 12.0, (46 / 17.5) | 7 / 12.8, (23 / 15.2) |
| 900,000 | 11 / 8.4, (232 / 8.9) | 16 / 9.5, (494 / 10.6) | 21 / 6.9, (75 / 10.0) |
| 1,050,000 | 43 / 8.3, (426 / 9.7) | 54 / 9.3, (676 / 13.3) | |
| 1,200,000 | 21 / 7.9, (553 / 11.4) | 34 / 8.8, (602 / 17.6) | |

TLS and a token held the same step as the defaults, for 11 to 13% more CPU. That suggests 88 to 90% of the rate, where the goal is 90%. [Our sum of the profile](the-other-goals.md#tls-and-tokens) had said 6%.

**The history's share is not settled.** Turning it off saved 18% at one rate, and cost 20% at the other. Trials of 3 s were too short for a goal of 5%. There was no time for `chores`.
