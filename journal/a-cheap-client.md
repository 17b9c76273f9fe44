# A blocking call is made cheap by its cache misses, not by its instructions

**Problem.** In a full run of the shop the Go client and the generator took 42 µs a command, more than the three nodes, and gave
out first. The goal was 10 µs, with the same blocking calls, deadlines and checks.

**Measuring.** No node could yet answer fast enough, so the generator ran against [a stub](patches/stub-node.patch) that keeps stock in
maps, answers after 1 ms, and sets a period of 3 ms. It had 48 clients, 500 ranges and 900 million keys. Trials lasted two to four
seconds on five pinned cores of a shared VM, and no answer was wrong. Unless it says otherwise, a figure is from a single trial.

**The roofline.** A packet and its reply cost the client about 20 µs, with their wake-ups. So 144 connections take one core at
that period, whatever the rate. We estimated a command's instructions, with two sleeps and two wakes, at 2 µs. All else is memory: a line from another
core takes 60 or 250 ns here, and a call touched about a hundred, one after another.

## What each step gained

| Step, each on top of the last | Most answered a second, on five cores | µs a command there |
|---|--:|--:|
| Before | 108,000 | 38.9 |
| The generator keeps its goroutines, starts one client's calls together, and takes answers without a lock | 184,000 | 24.4 |
| A call, its flight and its first copy are one object; a flat index of ranges; the caller encodes and the timer writes; no `select` on the context | 210,000 | 22.1 |
| The generator's heap is in huge pages | 241,000 | 19.5 |
| Sleepers are woken together, and each prefetches the next one's stack; the ledger is one prefetched table; a lane that is behind lets answers go first | 404,000 | 11.3 |
| Sleepers wake each other in chains, with some smaller savings | 677,000 | 7.3 |

In three turns each, the old build offered 100,000 a second at 44.2, 45.6 and 40.1 µs (35 to 49 in other trials), and the final one 400,000 at
10.4, 9.6 and 9.3. The packets and the wake-ups are a fixed cost, so the figure depends on the rate and on the cores:

| Cores | Period, ms | Offered a second | µs a command | p99 of reads, ms |
|--:|--:|--:|--:|--:|
| 14 | 4 | 750,000 | 12.2 | 9 |
| 14 | 4 | 1,100,000 | 9.3 | 9 |
| 14 | 4 | 1,600,000, of which 1,560,000 were answered | 8.7 | 64 |
| 7, with one client | 4 | 600,000 | 8.1 | 23 |
| 5, before the chains | 3 | 100,000 | 27.7 | 7 |
| 4, with 24 clients, before the chains | 4 | 150,000 | 12.1 | 8 |
| The same | none | 150,000 | 22.8 | 5 |

So 10 µs is met once the cores are about three quarters full. With more slack it is not, since Go wakes and spins idle threads.
On a node, a call that is submitted in a batch costs the router 0.42 µs, and no allocation.

## What we got wrong

- We expected the router's redesign to be the large gain. It gave 14%. The profile stayed flat, but its hottest instructions were
  the returns of small leaf functions: each new line of a sleeper's **stack** was a miss.
- We thought that keeping a client on one core would cure the misses, and considered a process for each lane. On a single core
  the profile had the same shape. A few milliseconds of sleep on this VM empties the cache anyway.
- A call that lasted 25 ms was at first woken to watch its context. That made slow calls dearer, so a hiccup fed itself. Now the router's
  tick polls the contexts. After a stall of 100 ms at 70% load, the generator's worst lag fell from 135 to 63 ms. The price of either is that a
  cancellation, unlike a deadline, can be noticed late, by 25 ms. A client with fewer than eight calls under way does not pay it.
- With the misses overlapped, fourteen cores still offered only 800,000 to 1,040,000, and four of them were idle. We guessed at too few lanes, and then at the
  kernel's placing of threads. It was **Go's global run queue**: a core that readies more than 256 goroutines spills into it, and others then walk its
  cold list under one lock. Only a generator that is catching up makes such bursts, so a hiccup could turn into a lasting collapse. Chains ready one goroutine in sixteen.
- Without rounds, the writer ran right after the caller that woke it, ahead of the callers that could have shared the packet. It now yields first.
  We did not measure that by itself.

## What lost

| Design | Result |
|---|---|
| [Callers only queue, and 16 are routed together](patches/gathered-calls.patch), or at the round's tick | 11.6 and 10.8 µs against 11.9 and 11.4, and no gain for a single client. That does not pay for a second path. |
| The client names the range | Not built. The node would still check the bounds, and the index takes 70 ns. |
| Parking through the runtime's private functions | Not built. It would save one miss for each sleep, and tie users' programs to one version of Go. |
