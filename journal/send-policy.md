# When a peer connection writes

**Problem.** In a large fleet a node sends a few thousand small messages a second to each neighbour. A system call
and the wake-up that it causes cost tens of microseconds; a message costs a fraction of one. But a lone caller, whose
next message depends on its last, gains nothing from waiting for company.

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

**Choice.** A link writes at once if its last write is older than the gap, and otherwise when the gap ends or 64 KiB
have gathered. A wait that gathers nothing doubles the number of writes that then skip it, up to 31, which is why the
lone caller's median does not move. Its p99 does: the occasional trial wait takes it from 0.2 ms to 1.3 ms.

**Wrong guess.** The first default was 500 µs, expecting half the delay of 1 ms. An idle Go process sleeps in whole
milliseconds, so the delay was nearly the same and only the saving was smaller. 2 ms saves another fifth, but a
forwarded write crosses four connections, and that would spend too much of a 20 ms budget.

## Finding a dead connection

After a partition TCP's retransmissions back off to minutes, and a frozen process's kernel goes on acknowledging. So
the receiving process returns a count of the bytes that it has read, at most four times a second, and a sender whose
count stands still for 2 s discards the connection with whatever the kernel still holds. Counting bytes rather than
frames lets a 16 MiB message cross a slow link without looking like silence.

Connections run one way. Sharing one between both directions would let TCP's acknowledgements ride on replies, but
needs a rule for two nodes that dial at once; that saving has not been measured.
