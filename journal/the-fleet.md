# A large cluster spreads its first ranges in two steps

**The problem.** Balancing, moves and the hot path had been redesigned on twelve machines. Whether that held at 120, and at
1,000 nodes, was a guess. [The page on scale](earlier-scale.md) has the figures in the end; this is what broke on the way.

## 100,000 ranges buried three nodes

In the first run of 1,008 nodes (e916f79) the ranges were never made. After three minutes there were 50,584, with 20,213 of them on
each of two nodes, while a third had fallen 9,000 splits behind. The median node had 100 replicas.

**Wrong guess.** That six shares for each node, spread before the rest are made, would do at any size. Here that was 8,192 ranges,
all to leave from three nodes. They got slower as they went, `larch split` stopped waiting after 30 s, and it split what was left in place.

They got slower because each stranger that a node met made it sort and search all its replicas, on a step worker, and nothing
bounded how many such passes could queue. They took 45% of the third node's CPU. All three were also short of memory, at 640 MiB.

| Change | Why this way |
|---|---|
| One pass serves all the neighbours that have changed, and one runs at a time | An index of replicas by node would have to follow every change of members. |
| `larch split` first lets 512 shares spread, and then six for each node | Waiting longer would still leave three nodes to send everything. |
| While nodes join in a rush, nobody greets the copysets of the moment | Each round had other ones, and the tunnels were so full that thousands of links seemed dead. |
| Balancing pauses while the directory lacks many of a leader's ranges | A share is reckoned from the directory's count, so while that lags a node thinks itself overfull, and asks strangers. |

| One run each | Joining | The median node's connections: joining; making ranges | 100,000 ranges |
|---|---|---|---|
| Before | 33 s | 133 | never |
| With the first three (about 4430a10) | 18 s | 45; 484 | 73 s |
| With all, at 7c40c94 | 10 s | 40; 172 | 53 s |

The middle run was the worse one under traffic too, on machines that lost more time: a p99 of 61 ms, 1.3 s for the slowest command
when the tenth came back, and `larch status` at 2.5 s while they were away, and 4.4 s while ranges were being made. None of its 7.9 million answers was wrong.

**A reboot costs an election in each of the node's ranges**, since [a doubted replica](old-disks.md) moves to a later term. Rebooting
104 nodes made some 50,000, where 10,000 leaderships had to come back. That was left as it is.

## A lull that was none

On 48 nodes, nothing moved for 15 s after the first 512 ranges were made, so `larch split` gave up waiting and all 8,000 were
born on three nodes. Founding had sent the directory 2,600 writes a second for a moment. When they ended, its leader, which also led
every new range, took that for a pause in traffic, during which balancing waits. The directory's own rate no longer counts for
that, and the same step took 13 s instead of 31.

## The p99

It was 24.1 ms on 120 machines before the redesign, and 23.6 ms after, though the stalls and the moves are gone.

**Wrong guess.** That the generators' tunnels had set it, so that 40 of them would cure what 27 had not. The best had 17 ms, against 14.5 before.
A profile of a node has no peak: 26% is system calls, 18% Go's scheduler, and 9% applying. What stands out is the machines. The
p99 of each generator roughly followed the time that its host took from it, and a probe of ten seconds did not foretell which would suffer:
one of the steadiest lost a third of its time two minutes later. On 48 nodes a plain TCP echo had half of Larch's p99, with half of its round trips.

A node could notice that it is slower than its neighbours, and hand over its leaderships. That was not built, since there was no
second run of this size to judge it by, and it would do nothing for a slow client.

**Balancing chases a sale.** A range on sale has more than a fortieth of a node's traffic, so it is worth copying, and 15 s later the sale
has moved on. That made 1,500 copies in 38 s, with no command over 0.28 s. Whether they did any good was not measured.

## Earlier runs

All on four-core VMs, one run each. No answer was wrong in any.

| Commit | Run | Result |
|---|---|---|
| b0290ac | 120 nodes, 27 generators, 1.2 million a second for ten minutes | p99 22.0 and 24.1 ms, 109 µs a command. Stalls of a second, and ten moves a second to the end. |
| f8c0c2d | The same, with a sale, a power cut and a zone cut | 1.8 s and 2.2 s, but 393 ranges were down for the whole cut: a rebooted node had [not yet been vouched for](separate-machines.md#a-link-that-did-not-come-back). |
| f8c0c2d | 2.4 million a second | p99 137 ms, 86 µs |
| 0cf79db | 3, 12 and 48 nodes | Held 400,000, 240,000 and 720,000. So 48 nodes have held a rate, on other machines and with a slower Larch. |
| 0cf79db | 1,000 nodes on 125 VMs, 200,000 a second | Balancing [never came to rest](coming-to-rest.md): p99 1.9 s, and 1,400 connections a node. Without it, 29 ms. |
| 6ae6f15 | 12 nodes, 120,000 a second for 150 s | p99 11.2 and 12.7 ms, 93 µs; a power cut 1.98 s, a zone cut 1.96 s. 480,000 held for 12 s. |
| 6ae6f15 | 300 nodes on 15 VMs, 30,000 a second | Up to 16 copies in 10 s. One command took 1.6 s with no fault, which was never explained; with 1,008 nodes none took over 0.4 s without one. |
