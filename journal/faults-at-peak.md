# Recovery takes turns, and stays out of the callers' way

**The problem.** The hot path had been [redesigned](three-times-the-rate.md), and no fault had been timed since. The goals were for 60% of the held rate, taken as 450,000
commands a second: no command over 1 s when a node dies, a p99 within 20 ms five seconds after any fault, and no command failed by a planned stop.
`larch bench --fault` now makes each fault a trial. **The goals are not met at that rate.** [Faults](../docs/faults.md#what-faults-cost) has today's figures.

We expected a death to be the trouble. The first trial showed that the return was far worse: when the dead node came back, the other two fell from 450,000 answers a second
to 27,000, and had not recovered ten seconds later.

## What was wrong, and what replaced it

| Found | Now | Gain by itself |
|---|---|---|
| For a follower that returned, raft built a stand-in for each missed entry: thousands in each of 260 ranges, and again at each heartbeat. | Raft is shown one, and the catch-up adds the rest from their positions. | Not seen: its one trial met a very busy host (run 4). |
| The leader's fast path waited until every live follower had everything. | It is enough to have sent everything. A follower that is caught up apart, or awaits its turn to rejoin, is left behind. | During a catch-up, 99% of a test's writes take the fast path, against none. |
| Beyond 4 MiB of backlog, followers executed on the leaders' workers without yielding. Admission took that queue for an overload. | They have a pool of their own, and an elected replica leaves it at once. | Not timed apart. |
| A follower that was behind called a save late while that lay in its own queue, and then executed everything for 10 s. | Lateness is judged by an alarm that passes through the queue. | Not timed apart. |
| After an election, followers executed until their next periodic request was answered. | They ask the new leader at once, and it saves at once. | They hold entries again within 350 ms, in the simulator. |
| The warm-up took a core just when cores were scarce. | The page cache is filled first. The pool gets a quarter of the cores, or a thirty-second while tasks wait. | Not timed apart. |
| A node's load counts what it admits, so an overloaded one was given more: 305 leaderships against 221. | A node that is refusing commands declines them. Any other first warms the range. | Not timed apart. |
| Silence was noticed after 600 ms. | After 350, under traffic. | 250 ms, by construction. |
| A rebooted node deposed 500 leaders in half a second. A stopping one transferred 170 at once. | They take 4 s and 1.5 s. | **None shown.** See below. |
| Eight seconds of entries were sent within one. | A leader with callers begins at a quarter of the pace. | 430,000 commands given up at a return, and then none (runs 11 and 12). |

## What failed

- **One yielding worker for followers that are behind** (run 5). It got a sixth of a core, the backlog grew to 28 MB, and after the kill the elected replicas waited in that
  queue: 2,000 answers a second for three seconds. A follower's work can be put off, but is owed in full at the worst moment.
- **Leaderships that wait for the whole buffer pool** (run 10). A node that had started last led 89 ranges of 526 after 20 s. They now wait a second for it.
- **Spreading a reboot's elections, by itself,** did not help: 121,000 given up (run 9), against 62,000 and 151,000. A replica that awaits its turn ignores its leader, which kept
  the range on raft's path for eight times as long. It helped only once such a follower was left behind.
- **The planned stop's turns** first went by the number of replicas at the node's start, which is zero in a new cluster. We keep them since four of seven stops at 150,000
  had refusals without them (runs 7 to 9). But at 100,000 the old build failed no command either, and at 450,000 the new one fails many.
- **Handing over sooner from a slow disk** was not built. A leader whose own sync is late now keeps its fast path, and its callers noticed little.
- A test of the catch-up set its delay on the wrong node. Its mutant survived, which is how we knew.

## The runs

All ran on one 32-core VM, on cores of their own, while the other cores compiled and tested. The host took up to 22% of the CPU. Fresh memory came at about 75 MB a second
for each node, so a buffer pool took 20 to 40 s to fill. Without a fault, a second's p99 was mostly 15 to 30 ms. So these are single trials on a changing machine, and only
runs 15 and 16 followed each other with the same flags. No answer was wrong in any.

| | Build | Cores, rows, rate | The slowest command in seconds / commands given up |
|--:|---|---|---|
| 1 | before | 2, 900M, 150,000 to 400,000 | No fault. No rate held. |
| 2 | before | 2, 900M, 120,000 | Kill 5.1 / 21,000. Return 10.5 / 427,000. |
| 3 | before | 4, 900M, 450,000 | Kill 9.8 / 708,000. Return 10.4 / 1,851,000. Two million more were never sent. |
| 4 | the fast path alone | 2, 900M, 120,000 | Overloaded before the kill. Kill 9.8 / 598,000. Return 26 / 992,000. |
| 5 | one yielding worker | the same | Kill 9.9 / 797,000. Return 26 / 504,000. |
| 6 | without turns | 2, 30M, 150,000 | Kill 0.14, return 0.18, freeze 0.7, slow processor 0.23, slow disk 0.19, all / 0. Boot 3.9 / 62,000. |
| 7 | the same | the same | Stops 0.18 / 0, 0.16 / 0, 1.3 / 12,000. Cut off 1.5 / 3,400, with the generator short of CPU. |
| 8 | the same | the same | Boot 4.6 / 151,000. Stops 0.16 / 0, 0.8 / 1,200. A sale on 900M rows at 80,000: 0.12 / 0. |
| 9 | 549707a2 | 2, 10M, 150,000 | Boot 5.7 / 121,000. Stops 0.5 / 23, 0.3 / 0, and with turns 0.18 / 0. |
| 10 | awaiting the pool | 4, 900M, 300,000 | Start 6.8 / 374,000. Sale 0.18 / 0. Kill 2.7 / 85,000. Return 3.5 / 113,000. Freeze 1.4 / 292. Slow processor 0.37 / 0. Power cut 0.45 / 0. Boot 0.84 / 0. |
| 11 | at the full pace | 4, 900M, 450,000 | Slow disk 0.08 / 0. Kill 1.4 / 3,000. Return 8.1 / 430,000. Freeze 1.5 / 185. |
| 12 | 7e10cca8 | the same | Slow disk 0.1 / 0. Slow processor 0.7 / 285. Kill 2.4 / 39,000. Return 0.4 / 0. Power cut 2.3 / 9,000. Boot 8.0 / 409,000. |
| 13 | 7e10cca8 | the same, pools half full | Stops 6.1 / 421,000, 5.0 / 428,000, 3.1 / 95,000. |
| 14 | 7e10cca8 | 2, 10M, 100,000 | Cut off 0.66 / 0. Freeze 0.92 / 9. On one core, a minute at 300,000: 3.9 million given up, and answers fell from 300,000 a second to 128,000. |
| 15 | 7e10cca8 | 2, 10M, 100,000 | Stops 0.12 / 0. Kill 0.15 / 0. **Return 0.13 / 0. Boot 0.25 / 0.** |
| 16 | before | the same | Stops 0.13 / 0. Kill 0.22 / 0. **Return 7.0 / 85,000. Boot 4.5 / 54,000.** |
| 17 | 7e10cca8 | 4, 900M, 375,000 | Start 4.2 / 174,000, and no second under 26 ms in 42. Stops 0.23 / 0, 4.3 / 94,000, 13.3 / 757,000. |

`make full-size` now has followers install saves, and passed on ten cores of its own. An earlier run, at low priority on overloaded cores, left each node an eighth of a core.
Writes then waited over a minute during the last check of 5,000 ranges, which fails the test, and we stopped that run.

## Saves outlast a term

At every change of term, both followers executed the entries that they were holding. But a save is checked against the follower's own committed log, so its term never mattered to safety.
Now a leader ships a save when it begins a transfer and when its term ends, and followers take those late. One that is not elected goes on holding: the new leader has installed
the same saves, so its first usually begins just where that follower stands. The transfer does not wait for the save, which travels during the election's syncs.

These are single runs on two-core nodes with 10 million rows and 500 ranges, in trials of 21 s. No answer was wrong. The three parts were not timed apart.

| | Build | Rate | The slowest command in seconds / commands given up |
|--:|---|--:|---|
| 18 | before | 190,000 | Three stops 0.19 / 0. Power cut 0.34 / 0. Boot 6.2 / 346,000, and 30,000 never sent. |
| 19 | after | 190,000 | Three stops 0.21 / 0. Power cut 0.34 / 0. Boot, while profiled, 3.8 / 186,000. |
| 20 | before | 240,000 | Six stops 0.74 / 299, with 15,300 attempts refused and 5,300 timed out. The first five: 0.74 / 4, with 2,500 and 5,000. |
| 21 | after, with the patch below | 190,000 | Three stops 0.18 / 0. Power cut 0.33 / 0. Boot, while profiled, 5.4 / 181,000. |
| 22 | after | 240,000 | Five stops 0.35 / 0, with 617 attempts refused and none timed out. The trial ended before the sixth. |

**We guessed that this debt was why a boot costs more than a restart. Without it, a boot still fails commands.** In three seconds of run 19's boot, the two other nodes used 10.3 CPU-seconds:

| CPU-seconds | For |
|--:|---|
| 2.2 | Fresh memory. Each heap grew by 100 MB a second, and this VM supplies pages slowly. Both nodes had been rebooted within the last minute, so older ones may not pay this. |
| 1.2 | Raft's steps, of which 0.55 went into leaving the leader's fast path. |
| 0.35 | Catching the booted node up. |
| 0.11 | Executing held entries, audits included. |

The booted node spent a third of its own time clearing fresh memory.

A rebooted replica keeps off its fast path until it has applied all that it missed. Meanwhile it acknowledges each entry through raft, and its leader makes a new `RawNode` each time.
[A patch](patches/fast-path-takes-rafts-acknowledgements.patch) has the leader's fast path count those. That cut the 0.55 to 0.30, but callers saw no gain (run 21), so we left the commit path alone.

## What is left

- **Two survivors have no room at 450,000.** They use 85 to 90% of their cores, so whatever else happens ends in refusals. A refused checkout then backs off for up to 1.6 s
  at a time, which is where the slowest commands come from.
- **A dead leader's successor owes up to two seconds of entries.** At that rate about 45,000 attempts timed out at each death.
- **A boot after a power cut still fails commands,** and planned stops have not been timed at 450,000 since saves began to outlast a term. Try a boot beside nodes whose heaps have stopped growing.
- **Admission's limit shrinks the batches,** so a node that refuses does less. [A later entry](refusing-without-idling.md) traces that, and replaces the limit.
- Not tried: a cold page cache, an absence of minutes, and any fault with the holds and ids of a long run.

## The trials behind the manual

The manual now has [later ones](three-times-the-rate.md#the-other-goals-before-the-release). `larch bench --fault` runs one trial for each fault, checks every answer, and prints a line for the fault and one for its end.

```sh
go build -tags failpoints -o bin/larch ./cmd/larch   # only slow-disk needs the tag
shop="bin/larch bench --local --dir out/shop --memory 4GiB --profile larchmont --keys 900000000 --ranges 500 --id-window 24h"
$shop --load-only
$shop --reuse --time-scale 60 --fill none --rate 450000 --warmup 5s --duration 24s --fault-for 8s \
      --fault start,slow-disk,slow-cpu,kill,freeze,power-cut,sale,overload
```

Give `roll` a `--duration` of 42s. Run `cut-off` by itself, since it puts the nodes behind proxies that take the generator's CPU.
`--cold` also empties the page cache of a node that starts; no run below used it.

The large shop has three four-core nodes and 900 million rows, at 450,000 commands a second. The small one has two-core nodes and 10 million rows, at 100,000.
Each cell is one trial on a 32-core VM whose other cores were busy. **Without any fault a second's p99 there was mostly 15 to 30 ms, so no row shows a return to 20 ms.**
"Then" is the worst p99 of any second after the fifth. A caller waits 250 ms for each attempt, and most give up after three.
No answer was wrong.

| Fault | Large: slowest command | Then | Given up | Small: slowest | Then | Given up |
|---|--:|--:|--:|--:|--:|--:|
| A node is killed | 2.4 s | 92 ms | 39,000 | 0.15 s | 37 ms | 0 |
| It restarts 8 or 9 s later | 0.4 s | 218 ms | 0 | 0.13 s | 34 ms | 0 |
| It boots after a power cut | 8.0 s | 266 ms | 409,000 | 0.25 s | 27 ms | 0 |
| A node is frozen | 1.5 s | 214 ms | 185 | 0.92 s | 25 ms | 9 |
| A node is cut off from its peers | | | | 0.66 s | 23 ms | 0 |
| A node stops for 50 ms in every 100 | 0.7 s | 29 ms | 285 | | | |
| Each of a node's syncs takes 50 ms | 0.1 s | 27 ms | 0 | | | |
| Three planned reboots | 6.1 s | 586 ms | 943,000 | 0.12 s | 34 ms | 0 |

While the large shop's node was frozen, the generator fell behind and left 85,000 commands unsent.

| Other trials | |
|---|---|
| A sale: an average store is ten times as busy, in the large shop at 300,000 | Nothing was refused. That store and the others fared alike: a p99 of 42 to 114 ms, against 31 to 84 before. |
| A minute at three times 100,000, on one-core nodes | They answered 231,000 a second. Refusals ended 4 s after the overload, and the p99 was 30 ms in the sixth second. |
| All nodes of the large shop start, under 375,000 | Commands were refused for 4 s, and 174,000 given up. The p99 first fell below 30 ms after 22 s. |
| `make full-size`, with followers that install saves | All four tests pass. Every replica was current within 0.1 s of being awaited, and the slowest write took 1.3 s. |

At 450,000 two survivors use 85 to 90% of their cores. To lose or reboot one of three nodes without refusals, leave more room than that.
