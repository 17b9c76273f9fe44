# The whole shop by carts gives no wrong answer, and misses its goals for commands given up

## The questions

They were written down before any machine was borrowed. [Two fifths of the shop](flat-cost.md) have been run by carts, with every store in one range.
The brief's own size has not: 36 billion rows in 20,000 ranges, at 90,000 carts a second. One machine holds a fortieth of those rows, and has no network.

The run has 900 stores. Every third is kept together, and each of the others begins as 33 ordinary ranges, which makes 20,100. Each generator has stores of only one kind, so the two are timed apart.
It trades for 20 minutes with TLS and tokens, and every answer is checked. [`compare/fleet.sh`](../compare/README.md#a-fleet) runs it.

| Question | The answer that we expect |
|---|---|
| Is any answer wrong, or does any replica differ? | No |
| Do 60 servers of four cores answer 90,000 carts a second? | Yes, with under half a core idle on the mean one |
| What do ordinary ranges cost, beside a store that is kept together? | Twice the median latency, and most of what is given up |
| Are under 1 in 10,000 commands given up while nothing happens? | No: 1 to 10, from the machines whose hosts take most |
| Does a sale split its hot ranges? | Only the first range of each ordinary store, which has the carts' names. No store that is kept together splits. |
| How long does the load take? | 30 minutes, against a limit of 12 |
| Is a dead machine rebuilt in 60 s? | No: 120 to 200 s, against a limit of 18. A thousand small ranges should spread over more receivers than 45 large ones did. |
| What does a zone's loss cost, and its return? | 10 to 100 in 10,000 in the minute after each. It catches up within 60 s of a minute's absence. |
| Does `larch verify` end in 260 s? | No: 300 to 400 s, with the slowest machines as its tail |
| How does the p99 compare with the floor's? | Three to five times as long |
| What gives out first as the rate rises? | The cores of the slowest servers, at 130,000 to 150,000 carts a second |
| Does anything grow with the cluster? | The tail, and the time that 900 clients take to fetch the map. The directory stays idle. |

The rehearsals below came after those guesses. They showed that four cores are too few, and that we should expect hundreds in 10,000 to be given up.

## The answers

Sixty AMD EPYC VMs of five cores and 20 GiB held all 36 billion rows, in 20,100 to 20,500 ranges. Twelve more were the callers, with 900 clients. A bare round trip took 2 ms.
It took 82 minutes and 514 core-hours. **None of 2.7 billion answers was wrong, every final audit ended, and `verify` passed.** Each figure is from one run.

The 20 minutes of trade were run on build 8cc358bf, which **could not carry the rate**. We mended it while the machines ran, and traded again for 260 s and for 120 s. Those trades had a time scale of 20, and so a twentieth of the open carts.

| We expected | We found |
|---|---|
| No wrong answer | None. But 568,000 answers of the first trade showed a hold that had expired late, and 21,000 writes stayed unsettled. |
| 60 servers of four cores answer 90,000 carts a second | Those of five answered 79,500. The last build answered 88,600, with a core idle on the mean server. |
| Ordinary ranges have twice the median latency, and most of what is given up | 76 ms and 35. They gave up as much for each command. |
| 1 to 10 commands in 10,000 are given up while nothing happens | **About 400** at first, and 19 with the last build |
| A sale splits only the ranges of names | There were 19 splits in its three minutes. We did not record of which ranges. |
| The load takes 30 minutes | 25 |
| A rebuild takes 120 to 200 s | 150 |
| A zone's loss costs 10 to 100 in 10,000, and it catches up in 60 s | **3,700**, and it had not caught up after 300 s. With the first mends: 570, and 35 s. |
| `verify` takes 300 to 400 s | 244, with [a later build](rebuilds-and-audits-at-scale.md) |
| The p99 is three to five times the floor's | Five to six times, and the median four times |
| The slowest servers give out at 130,000 to 150,000 | At 125,000, they made 115,000. The generators gave out with them, so that is not a clean limit. |
| The directory stays idle | It was never a cause. What grew with the cluster was [a mistake about links](bugs/crowded-link-passes-for-dead.md). |

### Where the time went

Cores are the mean server's, of five, up to the 90%. The limits are [counted below](#sizing).

| Phase | It took, s | The limit | Half; 90%; last | Computing | System calls | The tunnel and the kernel | Disk | Stolen | Idle |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|
| Load | 1,517 | 720 | Leaders: 1,323; 1,409; 1,501 | 1.43 | 0.41 | 0.74 | 0.09 | 0.28 | 1.97 |
| Fill, 29 million carts | 329 | 45 | Generators: 230; 296; 329 | 1.33 | 0.64 | 1.23 | 0.20 | 0.35 | 1.18 |
| The first trade | 1,200 | 0.43 cores | | 1.73 | 0.65 | 1.29 | 0.10 | 0.31 | 0.88 |
| Rebuild, under traffic | 150 | 22 | 986 replicas: 65; 106; 150 | 1.77 | 0.66 | 1.33 | 0.13 | 0.28 | 0.77 |
| Catching up after 60 s | Over 300 | 8 | Leaders without a laggard: 10; 206; 454 | 1.82 | 0.68 | 1.25 | 0.09 | 0.37 | 0.75 |
| *Mended:* catching up after 45 s | 35 | 6 | 9; 11; 15 | 1.82 | 0.77 | 1.06 | 0.08 | 0.19 | 1.03 |
| *Mended:* the last trade | 120 | 0.43 cores | | 1.63 | 0.62 | 1.38 | 0.08 | 0.22 | 1.01 |
| *Mended:* verify, with no traffic | 244 | 40 | Ranges: 54; 191; 244 | 0.89 | 0.16 | 0.15 | 0.08 | 0.12 | 3.66 |

| Phase | Why the last were last |
|---|---|
| Load | Slower machines, and more work. The busiest in the tail was losing 1.6 cores to its host, and the last two had a tenth and a fifth over the mean's work. Most servers were idle for the last 108 s. |
| Fill | A fault. One range had both followers on machines that were losing three cores, so it refused writes, and two generators gave up filling. |
| Rebuild | A slower machine: [one sender lost two cores](rebuilds-and-audits-at-scale.md#rebuilding-where-the-time-went). |
| Catching up | A slower machine, which could not apply what it was sent. |
| Verify | Waiting for others. Over three quarters of the ranges took 85 s. In the next 100, one machine was losing 2.9 cores, six more used 0.6 to 0.8 of a core, and the rest were nearly idle. |

An idle core here is not one that Larch could use: a server that refused commands still showed 0.4 to 0.6 idle.

### What callers saw

Callers retry for 2 s. "Given up" includes the commands that a generator did not send, because too many were waiting. Latencies are the p50 / p99 of writes, in ms, in the usual 10 s of the first trade and the usual second of the others.

| | Seconds | Carts a second | Given up, in 10,000 | Stores kept together | Ordinary ranges | Leaderships won |
|---|--:|--:|--:|--:|--:|--:|
| **8cc358bf.** Ten generators, with a sale in ten stores | 300 | 74,000 | 320 | 37 / 170 | 103 / 500 | |
| All twelve | 100 | 87,000 | 443 | 38 / 232 | 119 / 672 | |
| A machine has died | 60 | 89,100 | 169 | 38 / 211 | 114 / 582 | 4,200 |
| It is rebuilt | 150 | 86,200 | 667 | 47 / 850 | 130 / 1,081 | 65,000 |
| The minute after | 60 | 79,400 | 1,657 | 51 / 1,933 | 165 / 4,579 | 108,000 |
| Calm | 210 | 84,200 | 869 | 46 / 866 | 128 / 1,688 | 118,000 |
| A zone is cut off | 60 | 52,900 | 3,666 | 65 / 10,387 | 313 / 20,709 | 60,000 |
| The minute after | 60 | 71,200 | 3,008 | 59 / 56,099 | 278 / 62,915 | 51,000 |
| Calm | 170 | 81,100 | 1,576 | 49 / 1,663 | 146 / 2,482 | 119,000 |
| Again, at a time scale of 20 | 60 | 76,100 | 2,095 | 49 / 2,179 | 203 / 5,587 | 124,000 |
| **The first mends,** after a restart | 143 | 88,200 | 109 | 42 / 189 | 87 / 367 | 20,000 |
| A zone is cut off | 45 | 86,700 | 567 | 52 / 401 | 101 / 515 | 11,000 |
| It catches up | 35 | 87,200 | 622 | 49 / 488 | 98 / 659 | 9,200 |
| Calm | 37 | 87,700 | 69 | 42 / 151 | 80 / 264 | 2,900 |
| **Capacities fall by what is served,** after a restart | 120 | 86,300 | 19 | 35 / 114 | 76 / 217 | 7,600 |
| 105,000 are offered | 15 | 95,400 | 132 | 36 / 109 | 90 / 232 | 1,100 |
| 125,000 | 15 | 114,700 | 432 | 49 / 827 | 129 / 801 | 1,800 |

The rates of the short trades are lowered by generators that began late. With the first mends, five pairs of 10 s gave Larch's writes 84 to 93 / 386 to 467 ms, and the floor's 19 to 24 / 60 to 94.

**The restarts flatter the mends.** A restart also restores every capacity and empties every queue, and we did not restart the old build for comparison. Its own first minute, with fresh capacities and ten generators, gave up 240 in 10,000.

### What we mended

The first three, and [the work on rebuilds](rebuilds-and-audits-at-scale.md) and [on files](bytes-and-syncs.md), went onto the sixty together.

| What we saw | Cure | What it gained by itself |
|---|---|---|
| Every two or three minutes, 30,000 to 45,000 leaderships moved within 10 s, and most nodes then refused. | [A crowded link no longer passes for dead](bugs/crowded-link-passes-for-dead.md). | Transfers for an ailment fell from 108,000 a minute to 1,900. Nothing else that changed bears on those. |
| A server sent 27,600 packets a second, and they took over half of its busy cores. | [The links keep a beat](links-on-the-beat.md). | 17,800 packets. On nine VMs it freed a quarter of a core, and added no latency. |
| A node refused for 35 s beside idle ones. | [It is relieved after 2 s](bugs/shared-machines-pile-up-leaderships.md#refusals-are-not-lateness). | With the beat, on nine VMs: from 487 in 10,000 to 9 |
| That relief overshot. The busiest node served 1.5 times the mean. | A capacity falls by what the node serves. | 1.15 times the mean, and from 109 in 10,000 to 19 |

### Our own mistakes

- We rehearsed on twelve machines, where every node is a neighbour of nearly every other. The worst bug needed nodes that are not.
- We stopped eleven generators during their audits' last seconds, which cost their timelines. The first trade's rows come from the lines that they print every 10 s.
- Two generators began 290 s late and without standing carts. So the first trade ended with 25 million open carts, and not 28.
- Packing the results took a core of every server for some seconds of the second trade.

### What stands in the way

| | The measurement |
|---|---|
| **Packets.** A store's 33 ranges lie on about twelve nodes, so a client's commands and a cart's steps each travel nearly alone. Keeping neighbouring ranges on the same nodes would be another design of placement. | A cart took 1,520 µs of Larch's own CPU, which is five times the limit. The tunnel and the kernel took 940 more. About half of the packets go to clients. |
| **A cart across ranges is twelve writes,** where a cart in one range is 2.4. We count nine as the least for this protocol, so a redesign could gain about a seventh. | A write takes 25 µs over three replicas, and its profile is flat. |
| **A machine that has lost most of its cores keeps its replicas.** It leads nothing, but following costs nearly as much as leading. When its zone's neighbour is away or slow too, their ranges refuse. | In every stretch of the later trades, some host took 2.6 to 3.4 of five cores. |
| **Retries multiply a refusal.** | In the second trade the nodes refused 11 million attempts for their load, and callers saw 55 million refused. |
| **Leaderships do not rest.** An overloaded node is sometimes found slow, and passes its ranges on without regard to capacities. | 3,800 a minute in the last trade, of which 1,100 were for an ailment |

## Sizing

| | | How it was counted |
|---|---|---|
| Servers | 60 | 108 billion replicated rows take 720 GB, and a machine has 25.5 GB free. On 60 that is 12 GB each. The trade adds 3 GB of names and changed rows, and 4.5 of journal, ballast and history while it lasts. The log and the reserve take 2, which makes 21.5. A dead neighbour's share adds up to 3.5. On 57 that would not fit. |
| Their cores | 5 | The tunnel takes 1.0, and the hosts 0.65 on average. Larch took 1.8 at the shop's 1,500 carts a second with few rows, and four cores gave out between 1,500 and 2,000. |
| Generators | 12, of 6 cores | One took 2.2 cores and its tunnel 1 at 8,000 carts a second, and lagged at 12,000. |
| History | 5 minutes | The shop's hour would take 2.8 GB more of each disk by the end. |
| Time | 76 minutes | 4 to found, 27 to load, 4 to fill, 20.5 to trade, 6 to audit, 5 to verify, and 9.5 for the floor and the ramp |
| Cost | 470 core-hours | 372 cores for that time |

Every third store is 300, where 280 were planned. That gives each kind of store generators of its own, and each server five stores that are kept together.

| Phase | The limit | How it was counted |
|---|--:|---|
| Load | 720 s | 1.8 billion rows a server, at a quiet node's 2.5 million a second |
| Fill | 45 s | 465,000 carts for each server, at a quiet 284 µs, on three cores |
| Trade | 0.43 cores a server | 1,500 carts a second at 284 µs, if all lay in one range |
| Rebuild | 22 s | 13 GB to seven nodes, at the 83 MB a second that one was seen to send |
| A zone catches up | 8 s | A minute's writes at 0.43 cores, on three |
| Verify | 40 s | 1.8 billion rows on three cores. A row takes a quiet leader 100 ns, of which a follower is spared half. |

## A rehearsal on one machine

[`compare/rehearse.sh`](../compare/rehearse.sh) takes every step with six servers in network namespaces, on five cores.

- With 20,101 nearly empty ranges, making them took 29 s, rebuilding a node's 8,160 replicas 20 s, and `verify` 33 s. A generator with 60 clients, each of which holds the whole map, took 1.7 GiB.
- That was at 2 carts a second. At 300 the fill woke too many of the 60,000 replicas. The nodes then took each other for dead, and had not recovered after two minutes.
  Syncs of 300 ms once did the same during the load, though [campaigns were then mended](bugs/late-node-campaigns-without-end.md): each node sent 40,000 to 70,000 messages a second for its waking ranges.
  That is 10,000 replicas on less than a core, which is sixty times the whole shop's density. Two loaders failed then, so a part is now tried three times.
- Once a server had died, a generator that had it among its seeds began 30 s late. Each client waits half a second for a silent seed, and they are dialled in turn. The scripts now leave it out.

## A rehearsal on twelve machines

This was before the run above, and before its mends.
These questions were also written down beforehand. One machine cannot answer them, since its cores are not taken away by a host, and its packets are loopback's.
Twelve servers are the fewest with which a zone has room for a dead neighbour's share and a range has a choice of copysets. They have the whole shop's 15 stores and 1,005 replicas each, but few rows.

| Question | The answer that we expect |
|---|---|
| Which rate holds, if the p99 is left out? Not even the floor holds 20 ms on such machines. | 2,500 carts a second for each server, so that 60% of it is the whole shop's 1,500 |
| At 60% of it, with callers who wait 2 s, are under 1 in 10,000 commands given up in ten calm minutes? | Yes, if a pause is no longer taken for an overload. On 24 such machines it was 4. |
| And through a zone's loss and its return? | No: 5 to 50. It was 111. |
| How many leaderships move in a calm minute? | About 50 of 4,000 |
| Do four cores and 24 GB of disk suffice for a server of the whole shop? | Yes, with a history of five minutes |
| Does every step of the run work on real machines? | Yes |

### Their answers

They were AMD EPYC VMs with four cores, in three zones, with a million products a store and three generators. It took 38 minutes and 41.5 core-hours. **No answer was wrong, of 260 million, and `verify` passed twice.**
The first trade left 49,819 writes unsettled, and two of its three final audits did not end. The build had [the allowance for pauses](a-pause-is-no-overload.md). Each figure is from one run.

| We expected | We found |
|---|---|
| 2,500 carts a second hold on each server | 1,500 did, for 15 s, and 2,000 gave up 2.3%. So we traded at 1,000, which is 60% of about 1,700. |
| Under 1 in 10,000 are given up in ten calm minutes | **142** |
| 5 to 50 through a zone's loss | **4,381** during the cut, and 2,446 in the minute after. Without the worst machine: 269 and 23. |
| 50 leaderships move in a minute | 620. In the three best minutes, 28 to 208. |
| Four cores and 24 GB suffice | The cores do not. The disk barely does. |
| Every step works | Yes |

The hosts took 0.65 of a core from the mean server. From one they took 2.1 on average, and for some minutes they took over 1.5 from others.

| Calm minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Given up, in 10,000 | 10 | 0 | 0.02 | 0.11 | 3.2 | 109 | 721 | 178 | 163 | 263 |
| Leaderships won | 822 | 97 | 28 | 208 | 316 | 42 | 2,016 | 416 | 933 | 1,389 |
| Of those, from a node that found itself slow | 407 | 0 | 0 | 0 | 0 | 0 | 1,314 | 0 | 598 | 719 |

A second trade followed, at a time scale of 20, on nodes that had been restarted with a first form of [the mend of campaigns](bugs/late-node-campaigns-without-end.md).
In it the worst machine was destroyed and removed, and then its zone was cut off. So it does not show what the mend gains by itself.

| | Seconds | Given up, in 10,000 | Writes' p50 / p99 in the usual second, ms: stores kept together | In ordinary ranges |
|---|--:|--:|--:|--:|
| First trade: a sale, which split one range | 45 | 0 | 35 / 101 | 51 / 158 |
| Calm, but for its first minute | 555 | 156 | 33 / 123 | 51 / 214 |
| A zone is cut off | 60 | 4,381 | 51 / 850 | 68 / 825 |
| Second trade: just after the restart | 56 | 84 | 38 / 160 | 52 / 199 |
| The worst machine has died | 20 | 97 | 37 / 145 | 59 / 209 |
| It is rebuilt | 55 | 746 | 36 / 653 | 57 / 394 |
| A zone is cut off | 50 | 269 | 41 / 427 | 58 / 422 |
| It has returned | 61 | 23 | 34 / 107 | 51 / 182 |

In two pairs of trials the p50 / p99 of writes were 54 / 204 and 69 / 326 ms, and the floor's 7 / 76 and 9 / 74.

### Where their time went

Cores are the mean server's, of four, up to the 90%. The limit here is the time that Larch's own work would have taken with no core idle.

| Phase | It took, s | The limit | Half; 90%; last | Computing | System calls | The tunnel and the kernel | Disk | Stolen | Idle |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|
| Load, 45 million rows a server | 49 | 26 | Leaders: 42; 50; 50 | 0.96 | 0.59 | 0.51 | 0.06 | 0.53 | 1.32 |
| Fill, 3.8 million carts | 93 | 65 | Generators: all 93 | 1.28 | 0.46 | 0.81 | 0.07 | 0.64 | 0.67 |
| Calm trade | | | | 1.22 | 0.48 | 0.87 | 0.07 | 0.65 | 0.64 |
| Rebuild, under traffic | 55 | | 1,057 replicas: 23; 49; 54 | 1.30 | 0.50 | 1.02 | 0.06 | 0.45 | 0.59 |
| Catching up after the second cut | 61 | | Leaders without a laggard: 16; 22; 22 | 1.38 | 0.52 | 0.92 | 0.06 | 0.50 | 0.55 |
| Verify, with 2 million lines of open carts | 162 | 56 | Ranges: 39; 88; 99 | 0.52 | 0.31 | 0.39 | 0.09 | 1.03 | 1.61 |
| Verify, with none | 39 | 13 | Ranges: 27; 31; 39 | 0.85 | 0.34 | 0.49 | 0.07 | 0.47 | 1.71 |

The last were last for slower machines: the busiest in the second `verify`'s tail was losing 2.2 cores. The first one spent its last 63 s on the carts' lines.
Balancing sent 700 snapshots beside the rebuild's 1,057. After the second cut `status --wait` took 61 s, while ranges were being moved; we did not see what it waited for. After the first it failed at 300 s.

**A follower costs nearly what a leader does.** A node that led 37 ranges used 1.64 cores, and one that led 434 used 1.94. So giving up its leaderships hardly relieves a machine that has 1.7 cores left.

### What stood in the way

| | The measurement |
|---|---|
| A machine that cannot even follow keeps its replicas | The worst was 18,000 entries behind with applying for minutes. During the first cut a quarter of the ranges needed it, and their leaders refused 10,000 to 22,000 commands a second with 0.7 to 1.5 cores idle. |
| A pressed node sheds too slowly | One refused for all 55 s of the rebuild while it gave up three leaderships a second, of 400. Its neighbours had 0.5 to 0.8 cores idle. |
| A slow node's leaderships go to a pressed one | One node went from 350 to 794 in four seconds while it was refusing 17,000 commands a second, and then refused 62,000. |
| Capacities stay low | After 45 s of real overload, four nodes of twelve had under half of theirs for minutes. |
| Callers multiply refusals | In the calm minutes the nodes refused 1.7 million attempts, and callers saw 10.6 million refused. |
| Late nodes campaigned without end | That is mended. |
