# A busy node's connections write on one shared tick

**Problem.** In a large fleet a node sends a few thousand small messages a second to each neighbour. A system call
and the wake-up that it causes cost tens of microseconds; a message costs a fraction of one. But a lone caller, whose
next message depends on its last, gains nothing from waiting for company.

## First version: a gap on each peer connection

**Options**, measured with `go test ./internal/network/transport -bench Echo` on four cores of a shared VM, one run of about a
second each, so trust the trend and not the digits. One node sends 60-byte messages and its peers echo them. CPU is
microseconds per round trip, for both ends and the pacing of arrivals; the median round trip is in brackets.

| Least gap between writes | Lone caller | 20,000/s to 8 peers | 100,000/s to 2 peers |
|---|---|---|---|
| none | 61 (17 µs) | 84 (0.13 ms) | 18.8 (0.10 ms) |
| 200 µs | 53 (15 µs) | 64 (0.46 ms) | 8.4 (0.94 ms) |
| 500 µs | 54 (15 µs) | 46 (0.87 ms) | 7.6 (0.90 ms) |
| **1 ms** | 75 (18 µs) | 39 (1.0 ms) | 7.4 (0.87 ms) |
| 2 ms | 67 (19 µs) | 31 (2.0 ms) | 6.3 (2.0 ms) |

A link wrote at once if its last write was older than the gap, and otherwise when the gap ended or 64 KiB
had gathered. A wait that gathered nothing doubled the number of writes that then skipped it, which is why the
lone caller's median did not move. Its p99 did: the occasional trial wait took it from 0.2 ms to 1.3 ms.

**Wrong guess.** The first default was 500 µs, expecting half the delay of 1 ms. An idle Go process sleeps in whole
milliseconds, so the delay was nearly the same and only the saving was smaller. 2 ms saves another fifth, but a
forwarded write crosses four connections, and that would spend too much of a 20 ms budget.

## Second version: one beat for a process, and in the client

Thin traffic on a whole cluster was still dear: 70 to 80 µs a command at 30,000/s, against 13 at 200,000/s. So package
`pace` gives all of a process's connections one timer. Measured with `larch bench --local`, 500 ranges, 50,000 keys, on
otherwise idle eight-core VMs. Cells are server CPU in µs a command, with the median write in brackets, from one
5-second run each; repeats of one setting differed by up to 70%, so only large steps mean anything.

| What waits | 3 nodes of 2 cores, 30,000/s | 6 nodes of 1 core, uniform keys, 24,000/s |
|---|---|---|
| nothing | 106 (1.5 ms) | 135 (1.4 ms) |
| peers, a gap each (the first version; two runs) | 80, 72 (2.7, 2.2 ms) | 119, 112 (2.4, 2.1 ms) |
| peers, on a 1 ms beat | 81 (2.5 ms) | 103 (2.2 ms) |
| and replies to clients | 71 (3.0 ms) | 105 (3.0 ms) |
| and the client's requests | 34 (5.5 ms) | 88 (5.2 ms) |
| all on a 2 ms beat | 24 (8.3 ms) | 74 (7.7 ms) |
| all on a 3 ms beat | 35 (12.1 ms) | 62 (10.8 ms) |

**Wrong guess.** The shared timer was meant to be the saving, and by itself it was little or none. What counts is how
often a node is woken from outside: once requests arrive in bunches, each later stage handles a bunch too.

**Choice.** Peers and the Go client's requests wait for a 1 ms beat; replies to clients do not, since they already come
in bunches. On three nodes that took 25 to 43 µs (ten runs) where the first version took 66 to 83 (four), and it made the
median read 2 ms slower. On six nodes, in later runs on another VM, it took 122 and 129 against 156 and 158 with no
waiting. A longer beat is cheaper still, but a write waits for three, and the latency is worth more. A few dozen callers
that each wait for their answer pay this delay with throughput; that was not measured.

A queue that has enough for a write of its own does not wait. On the lane for forwarded commands that is only 128 bytes:
pipelined Redis at 200,000/s had a p99 of 25 to 28 ms when they always waited, and 16 to 18 ms after.

## Third version: only when busy

**Problem.** At a tenth of the rate that three nodes hold, the median read took 3.2 ms, nearly all of it waiting for three
beats, on nodes that were a fifth busy.

**Options**, switched in turn within one run, three runs, 3 s a trial, on a quiet 32-core VM. Cells are medians: the p99 of
reads / writes in ms, and server CPU in µs a command. "Writes" are those to peers, a second, of the busiest node.

| | 3 nodes, 60,000/s | 3 nodes, 500,000/s | 7 nodes, 70,000/s, uniform |
|---|---|---|---|
| Always on the beat, and a gap between syncs | 5.8 / 7.2, 41 µs | 8.6 / 17.3, 17 µs | 6.5 / 7.5, 95 µs, 4,000 writes |
| Always at once | 2.1 / 3.4, 70 µs | 12.1 / 25.5, 20 µs | 3.5 / 4.4, 137 µs, 14,000 writes |
| At once up to 8,000 writes a second, then spaced out | 2.0 / 3.2, 73 µs | 10.0 / 18.4, 19 µs | 3.3 / 4.6, 131 µs, 8,000 writes |
| The beat, on a timer of the kernel's | | | 5.1 / 6.0, 108 µs, 5,000 writes |
| The beat, with raw system calls | | | 5.9 / 6.8, 82 µs, 4,000 writes |

So the beat is wrong for the first column and right for the second, where it even shortens the tail. The third stands for a
large fleet, whose goal is CPU and whose limit was packets: there the beat saves 30% of the one and two thirds of the other.

**Wrong guesses.** We meant to go by CPU, but at once the first and third columns use about the same, 1.4 cores a node. Then by a
budget of writes, but the first needs up to 22,000 a second and the third only 14,000, and the budget kept little of the saving. What differs is
how many connections the messages are spread over.

**Choice.** *Pressure* is messages a second times the connections in use, measured every 200 ms. Below 32,000 a core (for up to four) a
node writes and [syncs](at-once.md) at once; above it, all is as before. On three nodes it was 73,000 at 60,000 commands a second, 110,000
at 150,000, 170,000 at 250,000 and about 245,000 at 700,000. A client cannot tell that many like it are swamping a node with
small frames, so a busy node says so in its replies, and the client then keeps to the beat too. A client's own limit was first 250,000,
and one that had been busy then stayed so at 70,000 commands a second, for a p99 of 2.8 / 3.7 ms. At 400,000 it does not: on
nodes of two cores its median read fell from 1.9 to 0.8 ms.

**Result**, on three nodes of four cores with 500 ranges and 2 million keys; three runs of 3 s, before timers became exact:

| Commands a second | Read p99, ms | Write p99, ms | CPU µs |
|---|---|---|---|
| 60,000, `--tick 100us` | 1.2, 1.1, 1.2 | 2.2, 2.0, 2.6 | 100 to 113 |
| 80,000, `--tick 100us` | 1.7, 1.5, 1.4 | 3.0, 2.8, 2.6 | 77 to 82 |
| 100,000 | 1.6, 1.7, 1.6 | 2.8, 3.0, 2.8 | 57 to 60 |
| 150,000 | 2.6, 2.2, 2.1 | 4.8, 3.8, 3.8 | 40 to 44 |

Writes meet their goal of 3 ms, narrowly; reads miss theirs of 1 ms.

**The price** is CPU that was idle: 60 to 110 µs a command at these rates, where it was about 40. A fleet gains no latency under load.

**Raw system calls.** A profile had 7% of a lightly loaded node in Go's monitor thread, which each announced system call wakes.
Package `nonblock` makes socket calls unannounced. That is the last row; on three nodes it made no difference.

**The generator** lets due commands gather for 0.6 ms at 60,000 a second, and counts that as latency. `--tick 100us` shortens it.

## Finding a dead connection

After a partition TCP's retransmissions back off to minutes, and a frozen process's kernel goes on acknowledging. So
the receiving process returns a count of the bytes that it has read, at most four times a second, and a sender whose
count stands still for 2 s discards the connection with whatever the kernel still holds. Counting bytes rather than
frames lets a 16 MiB message cross a slow link without looking like silence.

Connections run one way. Sharing one between both directions would let TCP's acknowledgements ride on replies, but
needs a rule for two nodes that dial at once; that saving has not been measured.

**Superseded.** The gauges and the links' beat were replaced by [rounds](rounds.md).
