# A node works off the arrears of a pause, and its neighbours allow for it

## The problem

Three one-core nodes served 5,500 carts a second, with about half of their processors. Each was stopped for a fifth of the time, by `SIGSTOP`, in pauses of 20 to 400 ms.
In 40 s, 2,707 commands of 2.9 million had no answer after 2 s, the nodes refused 100,000 attempts and the clients 200,000 more, and 133 leaderships moved among 25 ranges.
Five loops each took a pause for something else, and each fed the next:

| Loop | Took a pause for | Now goes by |
|---|---|---|
| Admission | An overload, at the first late sample | Whether the arrears shrink while the node runs |
| The router's window | A standing queue, and one burst of refusals for a lasting one | Waits that do not shorten, and refusals that go on for 100 ms |
| Liveness | A death, from 350 ms | 600 ms, for a node that is known to pause |
| The search for a slow node | An outlier, whenever one node's window of 2 s was the worst by chance | The pauses that its neighbours have had in the last minute |
| The gauge | A weak machine, after 10 s | 35 s of lasting refusals or lateness |

All real runs here were on a shared 32-core VM with a load of 30 to 50, with the nodes' folders in memory. Only large differences count.

## Admission

Tasks are as late after a pause as in an overload, and most of either queue is in sockets. But callers go on at their usual rate while a node stands still. So the calls that it has answered too few,
its *arrears*, measure the queue that a pause has left, wherever that stands and whoever has paused. A surge has no arrears, and meets the old bounds as soon as it did. Arrears that have not shrunk in 200 ms of running excuse nothing.

| Option | Given up in 40 s | Refused by nodes | First second of a simulated overload: p99 of direct and routed reads, ms |
|---|--:|--:|---|
| 377cd68f | 2,707 | 100,256 | 71, 141 |
| [Refuse only after 300 ms of lateness](patches/refusing-after-a-grace.patch) | 0 | 0 | Not run. On real nodes the slowest command of an overload took 16 s in place of 7. |
| No bound shrinks until the queue has stood for 200 ms | 0 | 0 | 91, 226 |
| Arrears excuse, but never within a second of a refusal | 2,848 | 16,983 | 71, 141 |
| Arrears excuse, unless refusals have lasted 200 ms | 0 in one run of 25 s, and 10,594 in one of 40 | 1,699; 73,521 | 72, 138 |
| **That, with the other four loops mended** | See below | | 72, 137 |

**Wrong guess:** that admission could be mended alone. The last row but one failed because of elections: the survivors were handed a paused node's ranges with their backlog, which is a surge and leaves no arrears.

- **The usual rate must not learn from a catch-up.** It rose from 2,000 to 3,200 calls a second, and the node then seemed not to be gaining.
- **The two parts of the queue shrink in turn.** A node that takes in its backlog has yet to answer more than is usual, so either counts.
- **A node that was just given its ranges knew no usual rate.** It had learned 8,000 calls a second of 30,000, and refused behind 30 ms of work. Learning five times as fast while tasks are prompt raised the overload's p99 from 72 to 97 ms.
  Instead the rebalancer tells admission each range's rate, which the offer carries anyway.
- **Cold reads, and writes with a token, counted twice.** Taking the larger of the two counts would have let a mixed overload's queue grow, so each call now counts once.

One constant is new. A node may be a second behind at most, since one that pauses more than it can make up for gains whenever it runs.

This left [an overload on such nodes to time out](bugs/pauses-turn-overload-into-timeouts.md). That page has the rules that mended it.

## The router

At first a pause also lifted the router's limit on open calls. In the simulator, with twice the rate on nodes that all pause, that served 0.53 to 0.68 of their limit over eight seeds. Keeping the limit served 0.72 to 0.85, and 377cd68f 0.51 to 0.86.
Beginning the throttle after 200 ms sent an overloaded node too much at first, and two tests said so. A run of refusals that any break of 100 ms ends would never throttle a client whose turns are further apart, so that was dropped unmeasured.

## Liveness

A probe carries its sender's clock, so the gap between two stamps is the sender's own pause, whatever the link and the observer do. Both rules use that, and one new constant: pauses are remembered for a minute.
**The cost:** a node that has paused for over 175 ms and dies within the minute is missed after 600 ms, and not 350. And a node that pauses is not found slow while half of its neighbours have lost a fifth as much in the last minute.
Asking that of most neighbours, and for half as much, still had a withdrawal in all eight seeds.

We first compared a node's last two seconds with its neighbours' worst two of the last minute. An independent review showed that one pause of a neighbour then kept a slow node leading for 30 s, where 377cd68f took 2 to 3.
Both sides are now sums over a minute, so that node is found within seven seconds in the simulator. With a factor of three, 2 seeds of 24 had elections as pauses began on all nodes. With five, none of 48 did.
Seven seconds still broke the promise of three, so [a neighbour's hiccups now excuse nobody](bugs/hiccup-shields-slow-node.md).

The first node to pause among steady ones is rightly found slow, and comes back by steps within a minute. A pause of over 600 ms still costs an election, and transfers for balance afterwards.

## The gauge

The quick rise of a node with idle processors is deleted. It had been added because spells of 30 s lowered every level, and they no longer lower any.
That was wrong: [real spells are longer](bugs/shared-machines-pile-up-leaderships.md), and the rise is back for when a neighbour is pressed.
A review proposed a minute's patience. With 35 s, a weak node still finds its share within the minute. **The cost** is that it is overloaded for 25 s longer.
A second try when the neighbours are pressed was kept: it is made once, and a relapse doubles the hold. Relief of a pressed node was free, and may now overdraw the budget once.

## The result

The builds took turns three times on a 32-core AMD EPYC VM that ran nothing else. Each time had four clusters of three one-core nodes at once, each with five cores for its generator. No answer was wrong.

| A fifth of each node's time is stolen, for 60 s | 377cd68f | Now |
|---|---|---|
| Commands given up, of 4.4 million | 11,780; 6,609; 1,805 | 0, 0, 0 |
| Attempts refused | 661,723; 537,963; 344,167 | 0; 3,163; 0 |
| The slowest command, ms | 6,095; 6,095; 5,734 | 811, 836, 827 |
| Leaders elected, for any cause | 255, 197, 156 | 18, 35, 18 |

| An overload of 16 s: thousands of answers a second, and the usual second's p99 in ms | 377cd68f | Now, but for the last change below |
|---|---|---|
| The Go client, 30,000 carts a second | 158, 122; 199, 100; 224, 103 | 206, 112; 201, 110; 187, 121 |
| Redis, streamed, 22,000 | 91, 254; 121, 110; 157, 187 | 182, **1,262**; 126, 193; 111, 146 |
| gRPC as bare frames, 18,000 | 80, 152; 111, 152; 119, 156 | 131, 165; 138, 163; 123, 168 |

The generators left up to 94,000 commands a second unsent there, so these are rough. **gRPC's answers are about 12 ms later**, and a sixth more. The Go client's may be 10 ms later.

**The bold run showed a mistake.** Any arrears lifted the bound on unread input to a second, and small ones come and go in an overload. Both bounds now widen by the arrears alone.
On the shared machine, Redis at 18,000 then had 128, 151 and 134, 139, with 100, 336 for 377cd68f between them. The first table's build lacks that change too. With it, one run on the shared machine gave up nothing, and refused 75 attempts.

In two runs of two minutes on the shared machine, no leadership moved in the second minute. Both gave up commands, with next to nothing refused, and we did not trace why: 619 around the 60th second, with the machine's load near 100,
and 55,872 in ten seconds in which the generator itself stood still.

## The simulator

A machine can now have one processor, of which each command takes some time. In the first model, heartbeats waited behind all of the clients' backlog, and nodes lost elections that real ones do not.
Input is now read in turns, as the reactor does. `TestNodesThatAllLoseAFifthOfTheirTimeAnswerEverythingAndKeepTheirLeaderships` passes with 24 seeds of 24. On 377cd68f two seeds had 44 and 7 elections.
With pauses at exponential gaps, which can join into one of a second, 6 seeds of 32 still had a transfer in their second half minute, or up to 85 reads of 180,000 given up. The random seeds of `make sim` do not use these processors yet.

## Other leads

| Lead | Verdict |
|---|---|
| The probes' waits are summed, so one stall of 5 ms counts four times | True, and kept. A write waits in each pool, the target was set for the sum, and a late sample refuses nothing behind a short queue. |
| A paused process takes its disk for stalled | True by reading: a sync's age included the pause. Only the time for which the process has watched it now counts. |
| Chores go by the process's CPU time alone | True by reading, and not changed. The machine's share is measured once a second and chores adjust every 50 ms, so it would need a loop of its own. No harm was measured. |
