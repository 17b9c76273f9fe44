# Without a rule, a cart's twelve writes cost the CPU, and no order of work helps

**Problem.** A shop without a rule [held 8,000 to 10,000 carts a second](the-remaining-goals.md#without-a-rule-in-520-ranges) on three nodes of four cores, and the goal is 20,000.
We took the cause for the machinery of many thinly loaded Raft groups. It is not, and **the goal is missed**. Three small changes stay, and five designs lost or were not proven.

The *quiet* runs had a 32-core AMD EPYC VM to themselves, with 520 ranges, 48 clients and 20 million rows. The *half-scale* runs had nodes of two cores, 260 ranges and 24 clients, on a machine that others used.
All had a long run's carts open. Variants were switched every 3 s within one trial, and the first second of each turn was dropped. A variant's latencies are the medians of its seconds' p50 and p99, over all writes.
Differences of under a fifth are within the noise of that method. These trials were stopped before their audits. The patches were made near 8cc358bf.

## What a cart takes

At half scale and 6,000 carts a second, in the whole cluster:

| Reads | Writes | Entries | Executions | Look-ups | Messages | Syncs | Saves | Allocations | CPU, µs |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 11.0 | 12.0 | 9.2 | 36 | 70 | 7.5 | 1.2 | 0.1 | 54 | 711 |

A node's goroutines were woken about 17,000 times a second, in a trace at 8,000.

**The limit is about 350 µs a cart, or 34,000 carts a second on twelve cores.** That is what this protocol's 36 executions take when entries are full: 3.0 µs each for look-ups and executing, as measured on followers during a fill,
and 2.5 for saves and merges, which makes 200 µs. Reads take 45, the driver 35, and one packet each way for each client and round 70 at the goal's rate.
But the log's sync keeps a processor for about 0.45 of the time, so a node can use only 3.55 cores, and the limit is then 30,000.

| Quiet; the run at 13,000 had the first two changes below | 13,000 | 16,000 |
|---|--:|--:|
| Reads: p50 / p99, ms | 6.9 / 14.4 | 9.2 / 25.4 |
| Writes | 12.1 / 29.1 | 20.8 / 62.0 |
| CPU, µs a cart | 812 | 683 |
| Busy cores of four | 3.5 | 3.6 |
| A node's syncs, messages and entries a second | 1,320; 18,900; 28,100 | 710; 12,600; 27,900 |

| Where a node's CPU goes | Quiet, at 13,000 | Half scale, at 6,000 | Half scale, 2,000 ranges, at 2,500 |
|---|--:|--:|--:|
| Followers' applying and saves | 31% | 23% | 23% |
| Leaders' applying | 14% | 13% | 11% |
| Their saves | 3% | 3% | 4% |
| Merges | 11% | 6% | 7% |
| Clients' sockets | over 5% | 7% | 6% |
| Peers' sockets | 5% | 7% | 11% |
| The log's writes and syncs | about 2% | 7% | 8% |
| The cart driver | 4% | 5% | 5% |
| Proposing, following and acknowledging | over 4% | 5% | 4% |
| Ranges' own steps, with ticks and heartbeats | | under 1% | 3% |

Apart from system calls, copying and prefetching, no function has 2%.

**The last were last for want of a processor.** A reserve waits for one about sixteen times: twice for the log, a peer's reader, the peer's log, our reader, an apply worker and the driver, and for the forwarding between.
In a trace at half scale the processors were never idle, and each such wait had a median of 0.1 to 0.3 ms and a p99 of 3.5 to 5.3. The slow entries were spread over the ranges.

## Callers' work fills whatever time is left

A node was as busy at 13,000 as at 16,000. A cart's lines and notes do not come with the clients' round, but whenever an entry has been applied. Each few set off entries, frames and syncs of their own, until queues make the batches large enough to fit.
So latency follows from how little time the fixed work leaves, whatever the order in which work runs. CPU a cart is also a blunt measure here, since what one change saves, smaller batches spend.

## What stays

| Change | Its own gain |
|---|---|
| A reserve's look-ahead leaves out the keys that lie in other ranges | A cart's look-ups fell from 70 to 64, by one node's counters. We did not time them apart. |
| A follower copies the entries that it holds out of the log's ring at once | They wait up to 2 s for the leader's save, and the ring had lost them. Loading fell from 1.7 and 2.9% of a node's CPU to 0.5%. |
| A follower yields after 0.2 ms, and not after each stretch of 13 writes | With 14, 23, 33 and 41 writes between yields, chosen at random in one run, a write took 5.9, 5.4, 5.0 and 4.8 µs. |

Together they took 6% off the CPU and 17% off the p99 of reserves, and cost a store in one range nothing. These are three quiet runs in turn with 8cc358bf, in which no answer was wrong. The carts were young, which flatters both builds.

```sh
shop="larch bench --local --memory 4GiB --profile larchmont --keys 20000000 --time-scale 60 --id-window 10m --fill none --warmup 8s --duration 12s"
$shop --ranges 520 --rate 12000
$shop --rate 27000
```

| | CPU, µs a cart | The p99 of reserves, ms | Of commits |
|---|---|---|---|
| 520 ranges, before | 773, 793, 783 | 26.2, 27.5, 30.5 | 23.7, 23.9, 25.6 |
| After | 739, 760, 720 | 22.7, 22.5, 22.9 | 17.8, 18.8, 20.2 |
| Stores kept together, before | 276, 284, 282 | 15.3, 12.2, 12.2 | 12.3, 12.1, 12.5 |
| After | 286, 282, 277 | 12.0, 12.4, 11.6 | 12.4, 11.8, 11.6 |

So 12,000 carts a second still miss, by 3 ms.

## What lost

| Writes' p50 / p99, ms | Quiet, 13,000 | Quiet, 16,000 | Half scale, in different runs |
|---|--:|--:|---|
| As it was | 12.1 / 29.1 | 20.8 / 62.0 | p99s of 23, 32, 44, 54, 23 and 28 |
| [Followers wait in line for an idle processor](patches/followers-wait-in-line.patch), for up to 3 ms | | 16.1 / 43.1 | 19, 20, 26, 44, 31 and 25 |
| That for up to 0.5 ms, with short turns once they compete | 11.4 / 26.7 | | |
| Only those short turns, of 0.4 ms | 12.9 / 29.9 | | |
| That, and [0.75 ms between syncs](patches/gaps-between-syncs.patch) | 11.2 / 25.4 | | |
| That, and syncs only each 1.5 ms by the clock | 12.3 / 27.9 | | |
| In line for 12 ms, and up to 16 MiB behind | | 13.4 / 39.5 | |
| That, and 0.75 ms between syncs | | 20.2 / 70.1 | |
| That, and syncs only each 1.5 ms | | 16.6 / 54.1 | |
| That, and the sync gives up its processor | | 20.4 / 52.4 | |

- **Waiting in line** looked like the cure. The workers of low priority take each other for urgent work: eight of them ran 29,000 times a second, and then took their slices ahead of callers' work anyway.
  But with a true priority the followers were always 4 MiB behind, where they compete and admission tightens. In most runs some range also stood still for 0.3 to 1 s. We suspect a split that waited for starved followers, and did not confirm it.
- **Gaps between syncs** cut them to a third or less, and packets grew to take their place.
- **A sync that gives up its processor** took 2.1 ms in place of 0.43, [as before](the-aged-tail.md).
- **Profile-guided optimisation**, with three profiles of this traffic, made `BenchmarkApply/carts` take 12.9 to 15.0 µs against 12.8 to 15.9, side by side.

## Not proven: lines and notes wait for the next round

[This patch](patches/carts-by-rounds.patch) paces the source. On a node that works in rounds, the writes that only nodes send are proposed with the next round's commands. It has its tests.

| Half scale, with syncs replaced by a sleep of 0.2 ms | Writes' p50 / p99, ms | CPU, µs a cart | A node's syncs, messages and entries a second |
|---|--:|--:|---|
| A slow spell of the machine, at 6,000: at once | 9.4 / 24.6 | 799 | 1,690; 15,600; 17,500 |
| With the next round | 8.4 / 21.2 | 755 | 790; 6,800; 14,400 |
| With the next half round | 8.9 / 21.2 | 775 | 1,170; 7,900; 15,300 |
| A quicker spell, at 6,500: at once | 7.1 / 14.8 | 689 | 2,140; 17,100; 18,100 |
| With the next round | 8.1 / 18.9 | 678 | 870; 7,500; 15,000 |

It more than halves the messages and syncs, and costs a millisecond or more where there was time to spare. It should gain most where packets are dear, as on [machines that spend a core on their tunnel](the-whole-shop-by-carts.md#where-the-time-went). We had no such run, and [a beat for the links](links-on-the-beat.md) now serves those machines. A third run, on a real disk, was spoiled by other work.

## What stands in the way

| | The measurement |
|---|---|
| Twelve writes a cart, each executed, saved and merged three times | Those stages take 59% of the CPU at 13,000, which is 480 µs a cart. At 20,000 a cart has 530 µs for everything, with no core idle. |
| A write in a thin range finds cold caches | A follower's look-ups and executing took 3.0 µs in a fill's entries of five writes, and 5 to 6 in a trial's entries of 1.3. A leader's whole applying takes 10. |
| The log's sync keeps a processor | 0.35 to 0.55 of one. Handing it over has now lost three times. |

**Wrong guesses.** That Raft's steps, ticks and leases were the cost: the fast paths have left them about a twentieth. And that a true priority for callers would mend the tail of a node whose callers' work is under half of its load.
