# A node that is short of processor time gives its links a beat

## The questions

They were written down before any machine was borrowed. On shared VMs [most of a cart's cost is its share of the rounds](flat-cost.md#the-answer): packets, syncs and wake-ups take half of a server's busy cores.
Clients write on a node's beat, but the links between nodes write whenever the workers run out of tasks. With eight peers and carts across ranges, each frame that comes causes several that go.
One machine cannot say what that costs, since loopback's packets are cheap. Nine servers are the fewest on which a node has the whole shop's number of peers.

| Question | The answer that we expect |
|---|---|
| What does a beat of 3 ms for the links save? | Half of the packets, and 0.7 of a core of four |
| What does it add to a write? | 5 ms in one range, and 15 across ranges, less what the shorter queues give back |
| Do rounds of 6 or 12 ms save more? | Another 0.4 of a core |
| Do the log's syncs need a beat too? | No, since frames that come together share their syncs |
| Are fewer commands given up? | Yes, by ten times, at a rate at which the slowest machine is now full |

## The answers

Nine AMD EPYC VMs of four cores had 1,005 small replicas each, TLS and tokens, and a third of their stores kept together. A bare round trip took about 2 ms. Hosts took over a core from two or three of them.
[A build with forced periods](patches/forced-periods.patch) took each setting in turn within one trade, on all nodes at once. No answer was wrong. Cores are the mean server's, and latencies are the p50 / p99 of writes in the usual second.

At 1,300 carts a second for each server, each setting had three turns of 10 s, and next to nothing was given up:

| Rounds; links; syncs, ms | Packets sent a second | Larch's cores | The tunnel and the kernel | Idle, in each turn | Stores kept together, ms | Ordinary ranges, ms |
|---|--:|--:|--:|---|--:|--:|
| As before: up to 3; none; none | 15,400 | 1.60 | 1.07 | 0.79, 0.71, 0.76 | 25 / 65 | 37 / 104 |
| 3; 1.5; none | 10,600 | 1.58 | 0.99 | 0.96, 0.86, 0.87 | 22 / 49 | 33 / 88 |
| 3; 3; none | 9,200 | 1.55 | 0.89 | 1.00, 0.98, 0.95 | 23 / 50 | 34 / 89 |
| 6; 3; none | 8,100 | 1.56 | 0.77 | 1.06, 1.09, 1.09 | 23 / 47 | 35 / 88 |
| 6; 6; none | 6,600 | 1.47 | 0.66 | 1.41, 1.20, 1.36 | 32 / 57 | 51 / 126 |
| 6; 6; 6 | 6,400 | 1.43 | 0.69 | 1.32, 1.31, 1.39 | 34 / 57 | 53 / 132 |
| 12; 6; none | 5,300 | 1.43 | 0.59 | 1.49, 1.37, 1.45 | 35 / 54 | 53 / 123 |

At 2,200, each had two turns of 14 s:

| Rounds; links, ms | Packets | Idle | Stores kept together | Ordinary ranges | Given up, in 10,000 |
|---|--:|---|--:|--:|---|
| As before | 14,200 | 0.48, 0.53 | 38 / 96 | 58 / 232 | 228, 561 |
| 3; 3 | 9,400 | 0.70, 0.71 | 31 / 104 | 47 / 216 | 7, 600 |
| 6; 3 | 8,700 | 0.85, 0.83 | 28 / 141 | 43 / 143 | 0, 164 |
| 6; 6 | 7,500 | 1.07, 0.95 | 35 / 83 | 53 / 139 | 0, 0 |
| 12; 6 | 5,900 | 1.07, 1.11 | 38 / 144 | 57 / 164 | 175, 79 |

| We expected | We found |
|---|---|
| A beat of 3 ms saves half of the packets, and 0.7 of a core | 40%, and 0.23 |
| It adds 5 and 15 ms | Nothing. The shorter queues gave back more. A beat of 6 ms adds 8 and 14. |
| Longer rounds save another 0.4 | 0.1 for each doubling |
| Syncs need no beat | They gained nothing by one. |
| A tenth as many commands are given up | Not by the beat alone. They came from one node at a time, which [kept its leaderships while it refused](bugs/shared-machines-pile-up-leaderships.md#refusals-are-not-lateness), and whose spells outlasted the turns. |

## When a node should use it

A beat on three nodes in one room would add milliseconds to a p99 that has few to spare, and save little. The use of the processors does not tell those nodes from these: it is 72 to 79% there, and 80% here.

| The sign | Why not, or why |
|---|---|
| A higher share of the processors | A catch-up or a merge fills idle processors, and would lengthen every write for seconds. |
| Tasks that wait long | That is measured only beside calls. A starved node leads nothing, and is the one that needs the beat. |
| Many peers | A quiet cluster of nine would pay 4 ms a write for a tenth of its CPU. |
| The present round trip | The beat lengthens it, and would keep itself on. |
| **Processors that are short, and the least round trip to the nearest neighbour** | **Chosen.** A hop takes that long anyway. It is read only while there is no beat. |

The first beat is the longest period that is at most one and a half round trips. It doubles at 80% and at 86%, up to 6 ms, and rounds are two beats long.
A link that has been silent for a beat writes at once, and so does one that has 128 KiB to write. Snapshots never wait.

On these VMs a packet costs about 35 µs, most of it in a tunnel. **We have not measured distant machines whose packets are cheap.** There a node that is over 72% busy will gain less, and pay the beat in full.

## The result

The same VMs then traded for 140 s at 2,200 with each build, once, after a restart. The new one also had the quicker relief, and its beat stayed at 3 ms on most nodes, with rounds as before. Hosts took 0.47 and 0.56 of a core from the mean server.

| | Given up, in 10,000 | Of ten stretches of 14 s, those with none | Attempts refused | Packets | Ordinary ranges, ms |
|---|--:|--:|--:|--:|--:|
| Before | 487 | 2 | 10.2 million | 13,200 | 57 / 389 |
| With both | 9.4 | 8 | 0.4 million | 9,300 | 51 / 130 |

The nine and their three generators took about 24 core-hours.
