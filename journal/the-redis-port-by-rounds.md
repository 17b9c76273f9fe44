# The Redis port keeps its pipeline, and pays by the round

**Problem.** The port was to hold half as much again as Redis, and twice what it had without pipelining. At 120,000 commands a second
its own code took about 3.3 µs of 33, the router 1 and its writes 1. So most of the gain had to come from the core. But the median was 9 ms
on nodes that were a third idle, and a pipeline is as slow as its slowest command.

| Change | Gain by itself |
|---|---|
| Connections borrow read buffers, keys and ids share a slab, a key is hashed once, and a login is a pointer | With no store behind the port: 0.09 allocations of 53 bytes a command, from 1.3 of 145. CPU, with the clients' own, 1.6 and 1.8 µs, from 2.1 and 3.6, on busy cores. |
| Answers wait for the rest of their pipeline, or for the next round | Not measured alone. Before, each answer woke its connection for another write. |
| Forwarded replies wait for no round at the leader | The median at 150,000/s fell from 13.4 to 7.4 ms. But the host took three cores during the first run and under one during the second, so this proves little. |
| The cache misses of sixteen answers overlap | Not measured alone. |

All of them, with the new core, on three nodes of four cores and 5 million rows. Trials lasted 4 s, beside twelve busy cores. The host took
up to two cores during the released build's, and a third of one during ours.

| p99 of writes, ms | The released build | Now |
|---|---|---|
| 48 pipelines | 218 at 225,000/s | 8 at 300,000; 12 at 375,000; 50, 35, 52 and 18 at 450,000 |
| 2,000 connections, one command each | 16 at 75,000; 27 at 95,000 | 11 at 110,000; 14 at 150,000; 39 at 180,000 |

At 450,000 most single seconds had a p99 of 11 to 18 ms, and a few of 40 to 60. We did not find the cause of those.
A thin connection costs one read and one write a command, which take 5 and 12 µs here, and about 10 µs of touching its cold memory twice.

## Refusing does not shorten a full pipeline

Admission had just learned to count the time for which connections wait for their turns. Three cold nodes of two cores were then offered 190,000 a second.
Each served 15,000 and refused 90,000, and after 17 s they had not recovered. A client that waits for its replies sends its next batch as soon as it is refused,
so that wait never fell, and the limit sank to its floor. The wait now counts only up to two refusals for each call that is admitted. In a model
of that, 8% were admitted without the rule, and over 25% with it. The same trial, on a later core, answered 82,000 a second in its fourth second and
150,000 to 170,000 at its end, where it had answered 28,000 and 55,000.

Such a client also keeps an overload from the node. Offered 900,000 a second, the pipelines got 730,000 answers and no refusal, and offered 320,000, the thin
connections got 176,000. The rest waited in the generator. So the port answers more than it holds, but does not refuse the excess quickly.

## Not done

- Free lists of tasks for each worker, in place of `sync.Pool`. They would save about 0.15 µs, and need a way to even out.
- Leaving keys in the read buffer. One waiting command could then keep 8 KiB alive, and the buffer could never be used again.

**Wrong guess.** That the gate and the deadlines made system calls in each turn. They make one only when a connection has gone unread for 10 ms, or has paused.
