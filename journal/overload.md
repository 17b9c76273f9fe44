# Whatever grows has a share of memory, and the excess load is refused

**Goal.** Offered three times what it can do, a node refuses the excess quickly, keeps 80% of its goodput, stays within
`--memory`, and is normal 5 s afterwards. All figures are from a shared machine with other work on the same cores and
data in memory, mostly single runs: trust the large differences only.

## Small memory

**Problem.** Three nodes of 512 MiB and four cores, 500 ranges, had loaded only 3.4 of 4 million keys after 50 s.

**Wrong guess.** The heap was at its limit, so we blamed the collector. It took a quarter of the CPU, but as a
symptom. 192 MB of a 261 MB heap were Pebble's memtables, where we had allowed for four of 16 MB. Each range keeps an
iterator open for a few seconds, and an iterator keeps the memtables of its time. Pebble charges those to its block
cache, so there was no cache, and 40% of the CPU went on reading Bloom filters from disk again for each key.

**Choice.** After a flush the store recalls every open iterator, and their number is bounded. The same load took
11.2 to 11.7 s in three runs, which is what it takes with ample memory. Three runs beside other tests took 15 to 19 s.

Whatever else grew without a bound now has a share; [operations](../docs/operations.md#memory-and-overload) lists them.
A filter of ids that cannot grow is dropped, since the store can answer in its place. Filters are also dropped for the
second window of their lives, when only delayed copies look at them. Holds cannot be dropped, so new ones are refused.
The bound on the apply backlog follows from reading the code; no run was seen to reach it.

**The heap's limit gives way.** It is never less than 140% of what is live. With the catalogue above, uniform keys, and
900,000 commands a second offered:

| least limit | row cache | CPU a command | most resident, of 537 MB |
|---|---|---|---|
| 140% | 128 MiB | 33 µs | 536 MB |
| 125% | 128 MiB | 53 µs | 565 MB |
| 125% | 64 MiB | 79 and 105 µs, beside other tests | 436 and 486 MB |
| 140% | 64 MiB | 32 µs | 510 MB |

We kept the last. It answered about 350,000 a second. No run had a wrong answer or left a write unsettled, and
each served 100,000 a second in full straight afterwards. We had once seen writes stay unsettled long after an
overload; that did not happen again, and we found nothing in the core that stays stuck.

**Limit.** Replicas have no share. Five nodes of 512 MiB with 20,000 ranges used to lose their leaders. They now load
2 million keys in 17 s and answer correctly, but they warn, one reached 597 MB, and at 30,000 commands a second the
p99 of writes was 1.5 s. That is too little memory for 12,000 replicas a node. (Measured with the table's second row.)

## Refusing quickly

[Refusing by queueing delay](refusing.md) has since replaced much of this section.

`larch bench` sends a refused command again and times it from when it was first due, so it cannot show this. We used a
throwaway open-loop program on the Go client that tries each command once.

Where apply is the bottleneck, admission already did the job. Three one-core nodes, 4.8 million keys, a quarter writes,
which do 300,000 a second, were offered 1,200,000. They answered 390,000 to 510,000, refused the rest in about 35 ms (p99
90 to 160), stayed under 490 MB, and were normal in the second second afterwards. Goodput rises because cached reads are
never refused, so the mix gets cheaper.

Where reading requests is the bottleneck, the excess waited in the socket. One one-core node, 48,000 keys, an eighth
writes, twelve clients, asked for 2,400,000 a second (2,700,000 in the last row); 800,000 was served without a refusal:

| | offered in fact | answered | median answer | refusal: median, p99 | of unknown outcome, a second |
|---|---|---|---|---|---|
| as it was | 1.4 M: the client choked | 1.1 to 1.4 M | 340 ms | 550 ms, 1.5 s | up to 4,000 |
| a window in the client | 1.8 to 2.7 M | 0.8 to 1.5 M | 220 ms | 0, 0.8 s | up to 4,500 |
| and the reader yields after 256 calls | 2.4 M | 0.7 to 0.9 M | 200 ms | 0, 0.2 s | none |
| or after 1,024 (kept) | 2.6 M | 0.9 to 1.0 M | 180 ms | 0, 0.5 s | none |

The window (now `internal/routing/router/window.go`) times a few calls, and allows as many to be open as the node serves in 150 ms beyond
the round trip. Dating each frame for the node to judge was the other idea, and was not built: the node would still
pay to read what it refuses, and distance and clocks would look like queueing.

**Misses.** The last row has about three quarters of the first row's goodput, though more than the node served without
refusing; part of the difference is the cheaper mix again. The slowest hundredth of answers still takes a second. At
900,000 to 1,300,000 offered, a few thousand writes ended as unknown. With three nodes on one core, tails of several
seconds remained with or without the window.

**The Redis port has no window, on purpose.** Replies go in order, so a refusal cannot overtake the commands before it,
and a loader that pipes in a million commands looks just like an overload, yet wants to be slowed and not refused. So a
connection with 4,096 commands unanswered is not read. What had to be shown is that this hurts only the one who floods.
Three nodes of two cores and 100 ranges were sent commands as fast as 24 connections would take them, for 8 s. They answered
415,000 to 677,000 a second and refused none. About 2.5 million waited in the sockets, and a newcomer's write was answered in 32
to 122 ms. That wait did hide a fault, which [the Redis port](redis-port.md) describes.

## 20,000 ranges on three nodes

Four cores and 1 GiB each.

| | goal | measured |
|---|---|---|
| Made, and loaded with 400,000 keys | 2 min | 23 and 27 s |
| Live heap for each idle replica | 16 KB | 12.7 KB, counting the whole heap; about 8 KB without the caches |
| Idle CPU of a node | 0.1 core | 0.17 to 0.18 at first; then 0.11 to 0.12, a narrow miss; [0.043 to 0.046](earlier-scale.md#many-ranges-on-few-machines) on later code and other machines |
| Slowest command when a node is killed, at 10,000 a second | 5 s | 0.95 s |
| That node restarted | 10 s | ready in 0.7 s, and no range short of a replica after 2.3 s |

Two things cut the idle CPU: the keeper stops at the first range that pins the log's tail, and leaders' sweeps fall on a
half-second grid, so that they share wake-ups. What is left is mostly the sweeps themselves.
