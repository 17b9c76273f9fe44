# A rebuild waits once a millisecond and has a dozen heirs, and an audit of carts moves no range

## The problem

A dead machine of the whole shop should be rebuilt in 60 s, and `larch verify` should end in 260. [On twelve VMs](the-whole-shop-by-carts.md) a rebuild of 1,057 small replicas took 55 s, and `verify` 162 s.
On sixty, a rebuild of 986 replicas and 16 GB took 150 s, under traffic. This page traces those runs from their counters and stacks. No rebuild has been run on VMs since its changes.

## Rebuilding: where the time went

| | The limit | How it was counted |
|---|--:|---|
| By the senders | 25 s | 16 GB from eight, at the 83 MB a second that one was seen to send |
| By the busiest sender | 42 s | It led 211 of the 986, and only a leader sends |

| Sixty VMs | Half; 90%; last | Receivers: computing; idle; on snapshots, in cores of five | A sender's MB a second |
|---|---|---|---|
| 986 replicas | 63; 106; 150 s | 2.5; 0.7; 0.05 | 20 to 45 |

The last were last for a slower machine. One sender lost over two cores to its host from the 80th second on, and still led the ranges that it was sending.

**Wrong guess: coordination.** We took the twelve's replicas for nearly empty, and looked for waits in the steps of a move. But twelve local nodes rebuilt 905 empty replicas under traffic in 1.4 s.
The twelve's had 1.6 MB each, of names and history. One node took about 700 of them, with 32 snapshots open throughout.

**Wrong guess: the disk's turns.** That node took a flat 25 MB a second and flushed four times as slowly as the others, which [small pieces](stalls.md) would explain. The sixty's stacks showed otherwise.

| Samples of a busy worker | Making way for others | The disk | Computing |
|---|--:|--:|--:|
| Sending | 21 | 5 | 1 |
| Receiving, on the four heirs | 69 | 6 | 3 |

| What we saw | Cause | Cure |
|---|---|---|
| Busy workers spent over three quarters of their time making way. | Each turn began so, and [was meant to carry a millisecond of chunks](shortcuts.md). But each of 32 transfers has one chunk in flight, so a turn had 128 KiB. | A worker makes way once for each millisecond of work, on whichever transfers. |
| Four nodes took all the replicas, and on the twelve one took two thirds. | A dead node had one heir in each copyset, and copysets have very unequal numbers of ranges. | Up to three heirs in each |
| 2,400 snapshots arrived for 986 replicas. | The heirs were soon a tenth over their share. Balancing then moved their other ranges, by two or three copies each. | More heirs. A node also says in its heartbeats that it is repairing, and no copy for balance then involves it. |
| In calm minutes, whole stores were copied for their rates. | While a node refuses commands, its neighbours measure refusals, retries and its leaderships' coming and going. | None. [We tried](patches/rates-in-doubt.patch) to copy nothing for its rate within 10 s of a neighbour's being pressed, and [took that back](bugs/pressed-trio-is-never-relieved.md). |

In the simulator, with waits of 5 ms, 32 transfers had not ended after a minute. They now end, with a wait for every 8 to 32 chunks.

### Heirs

These are from the model of placement, with 300 replicas a node. Each figure is the range over twelve victims, in a cluster's first death.

| Nodes | The busiest heir's part: one heir | Three | Copies for each replica, with balancing: one heir | Three |
|--:|---|---|---|---|
| 12 | 0.40 to 0.66 | 0.36 to 0.67 | 1.2 to 1.9 | 1.2 to 2.0 |
| 24 | 0.28 to 0.50 | 0.18 to 0.26 | 1.6 to 2.5 | 1.1 to 1.4 |
| 60 | 0.32 to 0.54 | 0.16 to 0.25 | 2.2 to 3.0 | 1.1 to 1.8 |
| 120 | 0.29 to 0.42 | 0.13 to 0.19 | 2.0 to 2.9 | 1.2 to 1.9 |

**The gain does not last.** Heirs use the same room for copysets and neighbours as [a newcomer's twins](coming-to-rest.md#a-node-that-joins), so that is gone sooner. These are sixty nodes through ten deaths, each followed by a new node.

| Design | The busiest heir's part: the first two deaths | The other eight | Copies for deaths | For joins | Copysets, from 80 |
|---|---|---|--:|--:|--:|
| One heir | 0.42, 0.32 | 0.31 to 0.66 | 6,675 | 4,851 | 121 |
| **Three heirs** | 0.21, 0.20 | 0.32 to 0.63 | 6,590 | 6,088 | 120 |
| And [a newcomer takes the heirs' places](patches/newcomer-relieves-heirs.patch) | 0.21, 0.14 | 0.11 to 0.23 | 4,099 | 9,413 | 80 |
| One heir, and [what would overfill it goes elsewhere by two copies](patches/overflow-by-two-copies.patch) | 0.22, 0.21 | 0.21 to 0.35 | 6,032 | 4,912 | 121 |

The third mistakes twins for heirs in a cluster that only grows, and ends a dozen copysets at a join. The fourth adds copies just while ranges are in danger, and the senders are the limit then.
It should win where ranges are small, and deserves a trial on real machines. Three heirs cost nothing during a repair. They add eight copysets to 80, and so a tenth to the chance that three failures at once lose a range.

### On one machine

`NODE_MIB=600 TRADE_SECONDS=30 compare/rebuild.sh bin/larch /dev/shm/rebuild` ran three times for each build, in turn, on a quiet 32-core AMD EPYC VM. It has 24 nodes and 9,600 carts a second.
No answer was wrong, and no command was refused or given up.

| | Before | With all four cures |
|---|---|---|
| The dead node's state, MiB | 638, 728, 532 | 652, 615, 530 |
| **The rebuild, s** | 5.5, 5.6, 3.8 | 3.3, 2.7, 3.4 |
| Snapshots meanwhile, for about 150 replicas | 236, 278, 257 | 186, 173, 196 |
| Of those, to the busiest node | 52, 57, 56 | 37, 34, 36 |
| Snapshots by the trade's end | 297, 312, 283 | 239, 208, 260 |
| The trade's p99 of reserves, ms | 79, 77, 68 | 79, 65, 72 |

**We could not show what making way less often gains by itself.** On five nodes, where there is only one heir, three pairs of single runs took as long for a MiB, or longer. The receiver's processor or its floor of chores was the limit there.
Its samples that were making way fell from 20 to 8 in one pair, and from 15 to 1 in another. So the table probably shows the heirs and the balancing, and that cure rests on the VMs' stacks and the simulator.
The fourth was the rule on rates. No node was pressed in these runs, so it did nothing.

## The audit of carts

A look at the other side of a line takes about 5 µs in all. The whole shop's 65 million lines take two each, which is 11 s of one core on each of sixty nodes.
Checksums take 31 ns a row (`BenchmarkChecksum`), or 56 s of one core. So neither needs to be cheaper. On the twelve, a node made at most 18,000 looks a second, with two cores idle.

| What we saw | Cause | Cure |
|---|---|---|
| Each leader had one page under way, of two round trips to the slowest node, or six under traffic. | One loop for each leader | None. [Several pages at once](patches/audit-pages-at-once.patch) had [callers refused](bugs/verify-refuses-quiet-callers.md), and were taken out. |
| The twelve had 2,700 elections in 12 s. On four local nodes, one audit moved 550 leaderships, copied 56 replicas and split about 50 ranges. | Its reads counted as traffic. They also made the node pace its chores as if it had callers. | They are not counted for their ranges. The same audit moves and splits nothing. |

Every line is still compared from both sides, by the same reads. We did not build one request for many lines, which needs a new command, or sums of hashes, which differ whenever there is traffic.

| `compare/audit.sh`, with round trips of 20 ms | Before, s | After, s |
|---|---|---|
| Six nodes, 700 ranges and 637,000 lines, in turn on that quiet VM | Over about 25, three times | 12.8, 12.7, 12.3 |
| Three nodes, 350 ranges and 318,000 lines, once on six shared cores | 28.2 | 12.7 |

The times are of all of `verify`. In the first row we had allowed a run only 70 s, of which making the carts takes about 43, and the earlier build never ended. **These runs had the pages at once, and an audit that had the whole node, so most of this gain is gone.** What stays took 5.1 s on four near nodes under light traffic, against 6.2.

## A long absence

We did not mend [the node that was not ready 65 s after an absence of 180](shortcuts.md#at-full-size). We traced it at an eighth of the rows and a quarter of the rate, for 90 s away, so that a minute becomes about 30 s.
[A patch](patches/one-slow-disk-for-all.patch) made the three nodes' bulk writes share one modelled disk. Each figure is one run.

| The disk, MB a second | Ready after, s | Shortcuts, of 24 ranges |
|--:|--:|--:|
| 110 | 17 | 12 |
| 50 | 35 | 7 |

On the slow disk the replay overtook at least three more shortcuts as they were arriving. By arithmetic, the copy alone would have taken 26 s and the replay 40, so the race wastes the disk there.
That supports the earlier guess. [Its cure](shortcuts.md#the-replay-begins-at-the-other-end) hides a backlog from admission, as [the shared queues](bugs/many-small-backlogs-take-no-shortcut.md) did, and should wait until admission reads the log.

## What stands in the way

- **Only a leader sends.** The busiest sender bounds the whole shop's rebuild at about 42 s, and a starved one at far more. The range's other survivor could send as well.
- **A whole store goes alone.** It fills its sender's budget of 512 MiB, and one such stream made 40 MB a second on the VMs. We could not tell whether that was their tunnel.
- **A checksum waits for the slowest replica.** On the sixty VMs, `verify` took 244 s, of which over 100 went to one starved machine.
