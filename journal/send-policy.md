# When a connection writes

**Problem.** In a large fleet a node sends a few thousand small messages a second to each neighbour. A system call
and the wake-up that it causes cost tens of microseconds; a message costs a fraction of one. But a lone caller, whose
next message depends on its last, gains nothing from waiting for company.

## First version: a gap on each peer connection

**Options**, measured with `go test ./internal/transport -bench Echo` on four cores of a shared VM, one run of about a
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

## Finding a dead connection

After a partition TCP's retransmissions back off to minutes, and a frozen process's kernel goes on acknowledging. So
the receiving process returns a count of the bytes that it has read, at most four times a second, and a sender whose
count stands still for 2 s discards the connection with whatever the kernel still holds. Counting bytes rather than
frames lets a 16 MiB message cross a slow link without looking like silence.

Connections run one way. Sharing one between both directions would let TCP's acknowledgements ride on replies, but
needs a rule for two nodes that dial at once; that saving has not been measured.
