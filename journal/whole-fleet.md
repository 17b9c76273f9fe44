# The whole of Larchmont, once

> Figures and changes after `d5ea168d` on this page are of code that did not land: see [the patch](patches/unlanded-speed-work.patch).

## The questions

They were written down before the machines were borrowed. No smaller cluster holds 36 billion rows:
[the rehearsal](fleet-rehearsal.md) found that sixty of these machines are the fewest, with two nodes on each.

1. Do two full nodes fit one machine's disk, and with what id window and history? How long does the load take?
2. Do 120 nodes answer 1.2 million commands a second for 20 minutes, all rightly, through a sale, a machine's death and a zone cut off?
3. Is a dead machine rebuilt within two minutes, now that its zone has 38 other nodes?
4. Why does healing a zone slow writes as much as cutting it off?
5. How does the p99 compare with the floor's, and at what rate does the fleet give out?
6. What grows with the cluster: CPU and packets for a command, idle cost, connections, the directory's load?

It took 65 minutes and 482 core-hours, of 500 allowed. The build was d5ea168 with the client's fix below. [The manual](../docs/scale.md) has the tables.
None of 2.07 billion answers was wrong, the failed attempts included. Every goal for speed was missed.

## Clients that start together

A client fetched the map from whichever seed answered first. It now asks the quickest of three random nodes, and the seed if none answers in 0.5 s.
One random node would have been simpler, but a third of all dials would then wait while a zone is down.

| 512 clients, started together, each read a key | The last ended after |
|---|--:|
| Before | 9.1 s, against a timeout of 10 |
| After | 2.4 s |

Our new test first passed without the fix. It had borrowed the map of the test of a narrow link, and the directory dropped all those ranges as ended ones.
So that older test had not been testing a large map either. Both do now.

An independent review then saw that the random node may be one that the cluster has left behind, and a test read its old counts. So the client goes on to ask its seed for whatever is newer.

## Loading

120 loaders on eight machines took 1,430 s, and none failed. They made 29 million rows a second until the first ones ended. The least free disk was 4.8 GB of 24.
One log reached 6 GB, three times its budget, and writes were held back for it. Up to half of the nodes called themselves slow at a time.
The loaders used a quarter of their cores, so four machines would have done.

## Four attempts at the rate

| Servers | Clients | Given up, with no fault | Why |
|---|--:|--:|---|
| 60 machines | 48 | 10% in 45 s | The servers were saturated: 1.7 cores for Larch, 1.4 for the rest, and 0.4 stolen. |
| The same, with one zone restarted at `--cores 2` | 48 | 14% in 70 s | That zone did no better. |
| 120 machines | 48 | 12%; stopped after a minute | The generators were saturated, and lagged by 100 to 200 ms. The quickest gave up next to nothing. |
| 120 machines | 16 | 0.02% in the first five minutes | This is the run in the manual. |

**Wrong guess.** That two nodes a machine would carry the rate, since they had in the rehearsal. Those had a thirtieth of the rows, and nine machines in place of sixty.
Here each machine also read its disk 500 times a second. We did not learn whether that or crowded hosts made the difference. Rehearse the very shape that will run.

We added sixty machines, and could afford only three cores each. Every second node's folder was copied to one and started with `--moved`, a zone at a time.
Each was ready about 9 s after it started. The first zone took nearly three minutes, in one stream for each machine. The others were copied while they ran, and only their changes after they stopped.
The move cost about 60 core-hours, which the last trials then lacked.

**Wrong guess.** That a generator is good for 200,000 commands a second. That depends on its links. With three clients and 120 nodes it has 360, with about one command in a packet.
With one client the same machines later sent 210,000 a second each. More generators were the right remedy, and the budget had none left. **So the run departs from the shop, which has 48 clients**,
and that eased the servers' work too.

The sale was meant to split ranges. The stopped attempt's sale made about twenty, and they had not merged again, so the measured one made one more.

## Small machines are found slow, again and again

Outside the faults, nearly all refusals came from the three-core nodes: 3,500 a second against 100, in minutes 8 to 12.
Nodes declared themselves slow 412 times in the 20 minutes, and 150 to 250 leaderships moved each second. A node that leads nothing answers promptly again, takes its share back, and is overloaded.
While the zone was cut off, leaderships nearly stood still, and nothing was given up for 50 s. So the churn probably costs more than the missing core does. We did not test that.

## Why healing hurt

| Elections won in ten seconds | In the two zones that stayed | In the zone that was cut off |
|---|--:|--:|
| Before the cut | 1,130 | 494 |
| At the cut | 8,930 | 55 |
| Half a minute later | 6 | 0 |
| At the heal | 15,692 | 3,369 |

**Wrong guess.** That catching up was the cost. The returning nodes did that in 6 to 8 s, and led nothing meanwhile.
But one healthy node lost all its 377 leaderships and was handed 267 others within one second, with a single campaign. So these were transfers.

Links come back up to a second apart, since each waits for its own dial. A node that first hears a returning neighbour through a third one concludes that its own link is dead.
It then transfers every leadership at once, to followers with cold caches, many of which do the same. The state passes too soon for `larch status` to show it.

Now a node that no way had reached gets 2 s to reconnect. A link that dies between two live nodes is found as soon as before. The simulator reproduces the transfers when two links heal a second apart,
and has none with the fix. The cause on the fleet is inferred from that and from the counts; we could not run it again.

## Rebuilds

The first took 157 s under traffic. It began at 5 replicas a second with 20 under way, and ended with 4 under way. The largest gain of any node was 83 replicas, so receivers were no longer the limit.
In minute 16 the provider lost another machine, whose memory had been two thirds free two minutes before. We removed its node after the run, which took 155 s beside `larch verify` and the short trials.

A leader has 512 MiB of moves under way, counted by the ranges' full size. That is four ranges, though each is 12 MB on disk. So the leader with most of the dead node's ranges sets the time.
Receivers already allow four times their budget for ranges in danger, and senders could too. We did not try it: the rebuild already raised what callers gave up from 0.01% to 0.3%.

## The last trials

`larch verify` began before we knew of the second loss. It crawled until the rebuild had ended, and then passed.
By then the budget left only trials of 5 s, beside both. The pairs' ratio of 1.6 is thus pessimistic: the 20 minutes had a p99 of 78 ms, and the floor's median was 75.
The ramp stopped at 3.6 million, where the answered rate was still rising.

`fleet.sh usage` counts all of a machine's TCP segments, and here those include the tunnel's. One node's own sockets had 18,000 a second each way, where it shows about 50,000.
