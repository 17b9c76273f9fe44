# One router makes every retry

## The problem

The Go client, a node's gateway (plain gRPC and Redis) and the simulator all have to find a leader and retry. The
rules that keep a retry from applying twice are few but unforgiving, and three copies of them would drift apart.
So there is one, `route.Router`, written against `sched.Runtime`; the simulator runs the code that clients run.

## Decisions

These were argued, not measured, except where figures are given.

**A copy is not the call.** Each sending is its own `command.Call`. Handing the caller's call to the link would save
a copy, but then a deadline or a cancellation could not end it while a frozen node still held it.

**Silence condemns a node, slowness does not.** A single timeout per copy must be short for a frozen node and long
for a loaded one, where resending adds to the load. So there are two: a node that owes an answer and says nothing
at all for 1 s ([now 400 ms](silence.md)) is avoided for every range, and a node that is answering other calls gets 3 s.

**Probes are the router's own reads.** Letting a real call test an avoided node costs some caller a second each
time. The router sends an `EXISTS` of its own, at most ten a second and only while some call would go there.

**Scouts during an election.** Back-off for each call alone does not protect an election: by arithmetic, 90,000
waiting calls that each retry every 90 ms are a million requests a second. Once one call has asked around in vain,
its range lets one copy out every 20 ms, and the rest wait in the router. A test holds 1,000 calls through a
one-second election and requires fewer than 1,100 copies.

**Overload is retried on credit.** At most twice a call, and once for every ten successes.

**A refusal has a code that gRPC never invents.** `UNAVAILABLE` is the obvious code for `TRYAGAIN`, and the wrong
one: gRPC also reports it when a connection breaks in mid-call, which means "unknown". `TRYAGAIN` is `ABORTED`.

## A wrong guess: that one lock per reply was cheap

`BenchmarkGoAll` in package client runs the client and the gRPC door in one process, with nothing behind the door.
On one core a command cost 0.60 to 0.68 µs for both ends. On four it took three times as long: the submitter and
the reader took turns at the router's lock for each reply, and missed the cache while holding it. `route.FinishAll`
takes the lock once a frame. Alternating runs on four cores of a shared, busy machine, in µs of wall time a command:

| Lock | Runs |
|---|---|
| each reply | 2.70, 1.65, 1.87, 2.09 |
| each frame | 1.19, 1.46, 1.53, 1.33 |

That is still slower than one core. One `Client` tops out near 700,000 commands a second here, and a program that
wants more should use several.

## On a real cluster

Three local nodes on a busy machine, with 128 writers. In three runs of a test that kills and then freezes each node
in turn, no increment was lost or doubled, and the slowest took 1.55, 1.93 and 1.76 s.

The first version of that test proved less than it seemed to. Its slowest write was too fast to have met a frozen
leader: it froze a node that had only just restarted, and thawed it once the writers had made progress between
them. It now freezes every node, until every writer has got on.

In one profile of one node, with 90,000 commands a second offered to the cluster, the gRPC door took about 15% of the
CPU. Both ends send as soon as they can; a gap between frames has not been tried.
