# The whole shop by carts is sized and rehearsed, and twelve shared machines miss its goals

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

The rehearsal below came after those guesses. It showed that four cores are too few, and that we should expect hundreds in 10,000 to be given up.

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

### The answers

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

### Where the time goes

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

### What stands in the way

| | The measurement |
|---|---|
| A machine that cannot even follow keeps its replicas | The worst was 18,000 entries behind with applying for minutes. During the first cut a quarter of the ranges needed it, and their leaders refused 10,000 to 22,000 commands a second with 0.7 to 1.5 cores idle. |
| A pressed node sheds too slowly | One refused for all 55 s of the rebuild while it gave up three leaderships a second, of 400. Its neighbours had 0.5 to 0.8 cores idle. |
| A slow node's leaderships go to a pressed one | One node went from 350 to 794 in four seconds while it was refusing 17,000 commands a second, and then refused 62,000. |
| Capacities stay low | After 45 s of real overload, four nodes of twelve had under half of theirs for minutes. |
| Callers multiply refusals | In the calm minutes the nodes refused 1.7 million attempts, and callers saw 10.6 million refused. |
| Late nodes campaigned without end | That is mended. |
