# Rounds begin when CPU is short

**Problem.** The period followed the rate and the number of clients. With 48 clients a nearly idle cluster had rounds of 3 ms, and medians of about 5 ms.

All trials were on a shared VM, with the period forced in phases of 2 s within one run. Three four-core nodes, 48 clients:

| Offered/s | Period, ms | Median read / write, ms | Cores a node |
|--:|--:|---|---|
| 30,000 | none | 0.8 / 1.5, 0.8 / 1.6 | 1.9, 1.8 |
| | 0.5 | 1.4 / 2.1 | 1.9 |
| | 1 | 1.8 / 2.4 | 1.3 |
| 560,000, on 2 million rows | 2 | 9.3 / 12.6 to 11.1 / 16.1 | 2.8 to 3.0 |
| | 4 | 10.2 / 13.0 to 11.5 / 15.5 | 2.5 to 2.7 |

On two-core nodes at 130,000/s, 2 ms gave medians of 4.4 and 5.3 ms, and 4 ms gave 7.5 and 8.2.

**Choice.** The period is zero, 1.5 or 3 ms. Half a millisecond saves nothing, since a client seldom has two commands for one node in that time. Four saves little over three, and a write waits for two periods or more.
The two periods themselves are interpolated, and were not compared with their neighbours.

A node lengthens its period when two reviews in a row, 200 ms each, find about 73% of the processors' time used. That is the greater of its own share and everybody's on its processors, so nodes that share a laptop
work in rounds too. It shortens it below 55% and ends it below 38%, and only after 5 s unless the rate has fallen by a quarter. Below 16,000 commands a second there are no rounds, or a caller who waits for each
answer would be slowed on a machine that is busy with something else.

**The price.** A node at 10,000 commands a second now burns nearly two cores. Its CPU says little about its headroom, so the period is a metric.

**Wrong guess.** That a finer ladder would be gentler. The first had five rungs, from 0.5 ms. After a cold start it stayed on that rung, because the use of CPU there was the same as without rounds.

## Thin traffic

A node of the fleet serves 10,000 commands a second, and shares four cores with another. That was below the floor of 16,000, so it had no rounds however short of CPU it was.
The floor is now 2,000. Up to the old one a period is on trial: if the rate falls by a quarter in the next 200 ms, the callers must be waiting for their answers, and the node
does without for ten seconds. In a model that costs such callers under 5%.

Three nodes on six cores between them, with 48 clients, 30,000 commands a second, and their folders in memory:

| Period | Cores a node | Packets a command, with TCP's acknowledgements | Median write, ms |
|---|--:|--:|--:|
| None, as before | 1.40, 1.52 | 4.2 | 1.0 |
| 1.5 ms | 0.92 to 1.01 | 2.2 | 2.5 to 2.8 |
| 3 ms | 0.74 | 1.8 | 4.1 |
| As the nodes now choose | 0.95 to 1.07 | 2.4 | 2.4 to 2.6 |

The p99 was 3.3 ms without rounds. With them it was 6 ms in one sitting and 14 to 15 in two; where we looked, the generator itself had lagged by 11.5. We did not find out why.
A node that has four cores to itself still spends one and a half at this rate, since that buys the lower median and nobody else wants them.

**Tried, and left out.** Nodes send on one connection and receive on another, so TCP acknowledges their frames in packets of its own. In a test of two sockets
that made 2.0 packets a frame, but 1.59 with our own occasional acknowledgement, and 1.51 with `TCP_QUICKACK` off. Only one connection for both ways would save the rest.
A node would then send to whoever had dialled it, and not to the address on record, on which the rules for copies of a folder rely.
