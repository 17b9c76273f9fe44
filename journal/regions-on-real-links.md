# Do regions hold on real links?

## The questions

They were written down before any machine was borrowed. [A relay](distance.md#the-relay) shows neither losses nor slow start, and this machine's kernel cannot delay or drop packets.

Nine servers and three generators are in three sites, with round trips of 25, 45 and 70 ms, packets of 1,500 bytes, TLS and tokens.

| Question | The answer that we expect |
|---|---|
| Is the p99 within 1.25 R + 10 ms, at half the rate that the nodes hold in one room? | The median is R + 8 ms. The p99 misses, and so does the floor's, narrowly. |
| How many round trips does a cart across homes take? | Four: its record, the way to the other home, that home's line, and the record again. |
| Does a store with `--survive zone` keep a p99 of 20 ms, also while the other regions are cut off? | It is served throughout, as quickly as in one room. |
| Is every store served within 3 s of a region's death, freeze or cut? | Yes, except when the region can send but not hear. |
| Does a region catch up within 60 s of ten minutes' absence, with nothing given up? | No. It needs snapshots, and TCP must speed up first. |
| Do 1% of lost packets cause an election or a transfer? | No election. But TCP's window shrinks until the links cannot carry the rate. |

## The answer

**Regions work on real links, and miss their goals for the tail.** [The manual](../docs/regions.md#what-distance-costs) has most of the figures. The build was 0aead88c, and the run took 29 core-hours.
Each server had four cores and 24 million rows, and each of 72 stores had one client, in its home. The kernels used BBR. The hosts took up to 1.8 cores from a server, and 4 of six from a generator.

| Goal | We expected | We found | |
|---|---|---|---|
| A p99 of 1.25 R + 10 ms | A narrow miss | 89, 105 and 125 ms, for goals of 41, 41 and 66. The floor had 65, 71 and 78. The median was R + 17 to 22 ms, and the floor's R + 8. | missed |
| Carts across homes | Four round trips | Three: the record's quorum, the way to the other home, and its quorum. A transfer takes six. | said |
| `--survive zone` within 20 ms | As in one room | The usual second's p99 was 18 to 25 ms, and 23 in the region that was cut off. Nothing was given up there. | narrowly missed |
| Served within 3 s of a loss | Yes, except when deaf | The rate was back within 3 s. But the slowest command took 4.3 s after a kill, 5.4 after a freeze, 2.6 after a cut, 4.6 when deaf and 3.0 when unheard. | missed in three of five |
| A return within 60 s | No | All ranges were whole after 33 s, and led from home after 37. No caller gave up. | met |
| 1% loss causes no election or transfer | None, but too little throughput | None in 90 s, and the rate was carried. The median rose by 21 to 42 ms. | met |

No rate held a p99 of 20 ms in one room. The nodes answered 36,000 carts a second there, the most that we offered, so the latencies are at 18,000. The faults were at 12,000, in one run of 18 minutes, with callers who retry for 10 s.
None of them gave up. The generators, when their hosts stalled them, left 175,000 of 171 million commands unsent, none in the minute of the return. Partitions parted only servers, so callers still reached every node.

## One audit is void

No answer was wrong during any trial, `larch verify` passed, and two of the long run's three audits found nothing. **The third reported 8,142 wrong answers, and the mistake was ours.**
It was still reading when we started the next trial on the same machine and keys, whose carts it then saw for 50 s. The report does not say when each was found, so we cannot show that none came before.
That region's counts after its long absence are thus checked only by the 90 s of traffic that followed, and by verify. A generator now locks its ledger, and a second one is refused.
[An independent review](the-tail-across-regions.md#the-void-audit) repeated the trial twice with one generator, found no wrong answer, and got the same kind of report from two.

The audit was slow because a generator keeps only 2,048 commands in flight once answers take over 30 ms. That is 40,000 reads a second at 50 ms, and is not mended.

## Where the time goes

Cores are the mean server's, of four. "The rest" is the tunnel and the kernel's own work.

| Phase | It took | The limit | Half; 90%; last | Computing | Larch's system calls | The rest | Waiting for the disk | Stolen | Idle |
|---|---|---|---|--:|--:|--:|--:|--:|--:|
| One room, 18,000 carts a second | A reserve: p50 14 ms, p99 86 | A round trip of 4 ms | | 0.65 | 0.47 | 1.05 | 0.08 | 0.23 | 1.31 |
| Three regions, the same | 46 and 107 | R, of 25, 25 and 45 ms | | 0.68 | 0.44 | 1.13 | 0.08 | 0.31 | 1.19 |
| 1% loss, 12,000 | 58 to 102, and 110 to 199 | R, and a second one for a lost packet | | 0.61 | 0.40 | 1.00 | 0.09 | 0.39 | 1.36 |
| The return, in its first 20 s | 33 s | Not counted. The mean server sent 40 MB a second. | Ranges: 19; 28; 33 s | 0.66 | 0.68 | 1.22 | 0.08 | 0.26 | 0.97 |

A write waited 33 ms for replication, which is the mean R of 32, and under 1 ms for its queue and applying. So distance is paid once, and costs no CPU. The other 13 ms are the same as in one room.
The load took 21, 24 and 30 s on the three generators, before any delay was set, and verify 34 s.

**Why the last were last.**

- After a loss, nearly all commands were answered within 2 s. A few waited until the fourth or fifth second. Their callers' pauses had by then doubled to 1.6 s, and that counts. [A later look](the-tail-across-regions.md#after-a-regions-loss) separated the two, and found two bugs.
- The slowest commands of all, at 7 to 8.6 s, came at other times: at the restart, under losses, and during and after the long cut. At the restart and the thaw, a node with two cores stolen was refusing commands, as [in the larger cluster](flat-cost.md#what-stands-in-the-way).
- The return went by snapshots, about 30 for each of the three nodes, and all three finished within the same 2 s.

## What we got wrong

- A rule with a home for each store leaves an empty range between each two, so 81 stores made 163 ranges. Those count as leaderships. Why leaders that went home were mostly counted as `transfer-for-balance`, we did not look into.
- Only BBR was tried.
