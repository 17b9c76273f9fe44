# A router judges a node by its silence, whatever its callers' deadlines

**Problem.** A frozen node cost patient callers 1.4 s, and callers with deadlines of 100 or 500 ms 5.4 s. The router judged a node by how long
one *call* had waited for it, and no call lived for the second that this took. Only the stream's own watchdog ended it, after four seconds.
Silence now belongs to the node: it is counted from the first copy sent since the node last spoke, and 400 ms are enough.

## Quicker elections

| Option | For | Against |
|---|---|---|
| Beats every 100 ms | Simple | Twice the idle traffic, on nodes with a hundred neighbours |
| A shorter limit on echoes | No more traffic | An echo is two periods and a round trip old at best, so little is left for a hiccup |
| Three periods since the last beat, as well as the old limit on echoes (chosen) | No more traffic, and a timer only for a beat that is late | A stop of 400 ms can now cost a node its leaderships, where 900 ms were borne |

Only the third was built. Followers miss their leader at slightly different moments, and one that asked too early would wait 300 to 600 ms to ask again.
So a follower gives its vote once the leader has been silent for 500 ms.

The simulator freezes, isolates or unpowers a leader, with deadlines from 30 ms to 10 s:

| | Seeds | Slowest command |
|---|--:|--:|
| With the above | 12 | 1.67 s |
| A leader without a majority gives up its proposals, and confirms for 500 ms, not 750 | 600 | 1.01 s |
| It stops waiting for a dead voter's confirmation | 600 | 0.88 s; the median seed's was 0.56 s |

Both later steps concern a leader that is cut off from its followers and not from its clients. It is not silent, so the router had no reason to leave it.

Quicker elections settled the race in the scenario `forgotten-acknowledgement` before it could happen, and `make mutants` showed that it no longer caught its bug.
Its held links now let beats pass.

## A stalled disk

Three VMs with mostly cold rows had one node's disk held to one read and one write a second. Each line is three runs.

| | Offered | Slowest command |
|---|--:|--:|
| Hand over when a sync has taken 1 s (it was 1.5 s) | 12,000 | 4.4 to 4.6 s |
| The client's throttle ends 100 ms after the node's last refusal | 14,000 | 2.8 to 4.0 s |
| Hand over after 400 ms if the workers are held up too, and meanwhile refuse as unavailable, not as overloaded | 21,000 | 0.75 to 1.12 s |

**Wrong guess.** The node had begun to hand over after 1.3 s, yet callers were refused for a second more. We blamed the throttle, which refused on behalf of a node that no
longer led. That was only part of it: the node itself went on answering "overloaded", which tells a router to stay away and not to ask around. Callers' own
pauses, doubling with each refusal, made the rest.

## What is left

A link that fails one way only is still found by echoes at the end that hears beats, after 1.3 s.
