# The Go client sends its commands in plain TCP frames, not gRPC

**Problem.** In the shop 48 clients make blocking calls, so a frame holds one or two commands. On three four-core VMs at 50,000
commands a second, a node's profile put about 47% of its CPU on the clients' connections, the scheduler's 12% included. Each frame
passed through four goroutines on the node (gRPC's reader, ours, our writer and gRPC's), protobuf, and our follower of HTTP/2 frames.

**Choice.** A stream is now a TCP connection of its own on the same port, with length-prefixed messages (package `stream`), and one
reader and one writer at each end. The gRPC method `Batch` is gone; the map of ranges and the plain calls are still gRPC.
A client and its nodes must therefore both have this change.

What gRPC had been giving us had to be replaced:

| From gRPC | Now |
|---|---|
| A window of 64 KiB, which kept unread replies in the node's budget | `TCP_NOTSENT_LOWAT` of 128 KiB, on Linux. Requests that wait lie in the kernel's receive buffer, as on the Redis port. |
| Keep-alive pings, which found a client that had gone | The client already pings. The stall watcher closes a stream that is silent for 60 s. |
| TLS, and the token in a header | TLS after the magic, and the token in the first message. Each command is still judged afresh. |
| Dialling through `HTTPS_PROXY` | Nothing. The client dials nodes directly. |

**Numbers.** All are from `larch bench --local` with three nodes, on loopback, on eight cores of a busy 32-core VM. The same binary
cost between 70 and 116 µs a command at one rate from one run to the next, so alternating runs could show little. The first table has the
two builds running *at the same time*, where the noise is the same for both. It is the shop with a million keys at 27,000 a second, for 8 s.

| Cores | Nodes' µs a command, gRPC → frames | Write p50, ms | Write p99, ms | Generator's cores |
|---|---|---|---|---|
| One a node, apart | 74.5 → 66.5 | 8.0 → 5.7 | 19.6 → 16.3 | 0.9 → 0.7 |
| The same, swapped | 76.9 → 73.5 | 9.5 → 6.6 | 38.9 → 21.6 | 0.9 → 0.8 |
| Two a node, shared by both | 85.4 → 76.0 | 7.4 → 6.0 | 23.6 → 17.9 | 1.0 → 0.8 |
| | 83.7 → 77.3 | 7.6 → 4.7 | 25.0 → 16.9 | 1.0 → 0.9 |
| | 74.1 (falling behind) → 84.1 | 31.1 → 9.4 | 66.1 → 34.8 | 1.1 → 1.0 |

Alternating runs had two cores a node, and lasted 6 s.

| Load | gRPC: µs a command | Frames | gRPC: write p99, ms | Frames |
|---|---|---|---|---|
| Shop, two million keys, 30,000/s | 69.8, 116.1, 85.4, 80.1 | 101.5, 93.0, 75.4, 89.0 | 9, 21, 11, 10 | 13, 10, 9, 10 |
| The same, 60,000/s | 52.6, 55.6, 52.0, 51.4 | 61.9, 55.8, 48.5, 55.2 | 19, 70, 28, 16 | 29, 17, 18, 16 |
| Ordinary, 350,000/s | 9.7, 9.5, 8.4 | 8.9, 8.9, 8.5 | 348, 227, 47 | 18, 238, 106 |
| Ordinary, 400,000/s | 7.7, 8.0 | 7.6, 8.0 | 71, 161 | 449, 164 |

These show no difference in the nodes' CPU. The ordinary profile's tails are too noisy to compare; side by side at 150,000 a second it cost 17.3, 14.9 and 16.0 µs by gRPC,
and 15.0, 16.1 and 16.0 by frames. One pair of runs from before crowded nodes had their clients write together gave 92 → 79 µs at
30,000 a second and 71 → 64 at 50,000.

So the shop's tail is lower in every side-by-side pair, by a sixth to a half, and the nodes save up to a tenth of their CPU.

**Wrong guess.** That most of the 47% was gRPC. In a profile of the new code at 50,000 a second, with clients not yet writing together,
reading and writing the clients' sockets was still 24% of a node's CPU. What is left can be saved only by sending fewer packets.

**Not tried.** In that profile, starting rounds of confirmation took 1.5%, so sharing one among all the frames of a poll had little to save.
The writers took about 2% outside their writes, and waking threads, for any reason, 3.5%. That bounds what the worker that finishes
a call could save by writing the reply itself, and it would put system calls and TLS on workers that must never wait.
