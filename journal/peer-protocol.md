# Nodes talk to each other in plain TCP frames, not gRPC

**Question.** Clients already speak gRPC. Carrying peer messages on it too would save us a frame format and a handshake.

**Trial.** Commit `0f16a6e` has a gRPC `peer.Network`, chosen by `LARCH_PEERS_OVER_GRPC=1`: one stream for each peer and
lane, fixed windows, and the same batching as the frames. `larch bench --local`, 500 ranges, 50,000 keys, alternating
5-second runs on an otherwise idle eight-core VM. Each cell is one run's server CPU in µs a command.

| Load | TCP frames | gRPC streams |
|---|---|---|
| 3 nodes of 2 cores, 30,000/s | 40.6, 29.0 | 31.7, 33.5 |
| 3 nodes of 2 cores, 200,000/s | 13.1, 11.5 | 12.4, 13.6 |
| 6 nodes of 1 core, uniform keys, 24,000/s | 129, 122 | 131, 131 |

gRPC's median read was 0.1 to 0.3 ms slower on three nodes at 30,000/s, and about level otherwise. On six nodes its write
p99 was 18 and 16 ms against 10 and 12, though in an earlier pair of runs it was the lower (14 against 22).

**Wrong guess.** Echo benchmarks had suggested that gRPC would cost half as much again on thin traffic. In the whole
system, with writes on a shared beat, the difference is within the noise of these runs.

**Choice.** Frames stay, but not for their speed. They give us a checksum from process to process, receipts that find
a frozen peer in two seconds (a gRPC client may not ping more often than every ten), and redialling at our own pace.
The trial had none of those, and would have needed code of its own for each.
