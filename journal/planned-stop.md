# A stopping node waits for the balancers that it has seen, and refuses nothing

**Problem.** A planned stop cost Redis clients more than `kill -9`. The port refused every write until all its connections were quiet, so one writer was refused 28 times in 3.1 s because
another connection was reading. The balancer needed three failed probes to notice, and then cut whatever connections were left.

**How long to wait for the balancer.** These were argued, and only the last was built.

| Option | Why not, or why |
|---|---|
| A fixed delay, or a flag | Too long for a node that nobody watches, and too short for a balancer that probes every 10 s. |
| Until no new connection has come for a while | Pools connect seldom, so quiet shows nothing. |
| Until each prober has had three failures | A balancer that cuts connections at the third, as our own configuration did, would cut them while they were being served. |
| **Until each recent prober has been told once, or `?fall=N` times** | Chosen. The probes show who is watching, and how often. |

HAProxy has one answer that means "no new clients, and keep the old": a 404, with `disable-on-404`. So `/servingz` gives that during a stop, and 503 for a failure.

**Closing a connection.** The Redis protocol has no way to send a client elsewhere. Each connection is served until it is owed nothing, and is closed right behind its last reply.
Nothing is read after that, so a command that crosses the close is never run. Its client still sees a broken connection, which go-redis and redis-py hide by connecting again.
The listener closes first, because a refused connection leaves no doubt and an accepted one does.

**Measured.** The writer above is refused 0 times in four stops, and its connection closes after 0.4 s. Behind HAProxy 2.6, twelve callers of go-redis sent 376,386 `INCR`s and `STOCK.ADD`s,
singly and in pipelines, through a restart of all three nodes. Every reply was the next count.

**Limit.** A connection that is never idle is cut after 3.3 s ([later 5 s](bugs/stop-cuts-pipeline-again.md)). What it had sent and the node had not read fails in a library that repeats nothing, such as node-redis.

**Wrong guess.** That writes had to be refused for connections to become quiet. Nearly every connection is idle many times a second. They are only never all idle at once.

**Later.** On a loaded machine some stops still left an `INCR` in doubt, because [the leaving leader spoiled the election](bugs/leaving-leader-spoils-election.md).
