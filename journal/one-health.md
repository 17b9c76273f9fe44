# One monitor watches peers, one watchdog connections, and one value gives a node's health

**Problem.** Ten detectors watched peers, connections and the node itself, each with its own timer, and three faults fell between them.

| Fault | What happened | Now |
|---|---|---|
| A link loses large packets and passes small ones | A wedged connection was replaced in silence, small beats passed on the new one, and the node was given its leaderships back. Writes stalled for a minute. | No write took half a second, in a minute of each direction. |
| A range's majority needs a follower that is full and behind | No write committed, and status said that no range was unavailable. | All 20 ranges were counted, with the reason. They took writes 4 s after space was freed. |
| Two nodes of three stutter | Neither is an outlier, so nothing was reported. | Status listed `starved` at 32 of 32 looks. |

**Design** (`a5fa6aa`, `2e15d32`, `37f804d`).

- **One monitor.** The beat is also the probe. `liveness` has the only timer and the only message. The judge of slowness was a package of its own, with a second record of each neighbour, until `ca6baff`.
- **One watchdog.** Connections to peers, the Go client's streams and a node's clients are all closed by one rule: no progress for so many looks.
- **One value.** `health.State` is what a replica, a beat, the balancer and `larch status` all read. One loop has an ailing node hand over, where a stalled, a slow and a full disk each had their own.

**The link that loses large packets.** We thought of padding some beats, of counting wedged connections against a peer, and of backing off after a relapse. Each is a new detector with its own constants.
The greeting that opens a connection is padded instead, and one wedged connection closes all of them to that node. The fault then looks like any dead link, which liveness already deals with. It costs 10 KiB for each connection that is made.

**Not merged.** Liveness, the router and the admission controller each notice for themselves that their process stood still, in a line or two. A shared clock would have been more code, and the guard against repeated writes has to stay exact.
Raft's election timeout stays too.

A node reports that it is starved only when its timers are late by a half, though a tenth is enough to explain why it is an outlier. We expected a merely busy machine to pass the lower mark, but did not measure that.
