# A node that has stood still for an id window can answer a young write with `STALE`

**Narrowed, and open for a full socket and for several segments.** It is the price of [the fix for a late `TRYAGAIN`](late-tryagain-invites-double.md). No count is wrong, but the caller is told not to retry a write that it could have retried.

**Found by** the recorder's fault `sleep-through-long-outage`, with a window of 10 s. An independent review traced it, and found that `long-pause` shows it too.

**How it showed.** Writes that were sent to the paused node in its last ten seconds got `STALE`, which the manual allowed. So did gRPC writes that were sent up to two seconds *after* it had woken,
which it did not: 2 in one run, and 56 in a run of three pauses. That run had 89 such Redis writes too, which were not traced one by one.
A connection that is made before the woken node has emptied its accept queue counts as having waited since the pause began.

**Cause.** When a gate freezes with a socket that may have been full, all later bytes of its connection count as having come when the pause began (`Gate.blocked`). The recorder has one gRPC connection to each node.
A build that logged its sightings found 205 to 241 KB in that socket on waking. In the one pause that `ss` watched, the socket was indeed full: its memory was over its limit, it advertised no window, and it had dropped 20 packets.
The connection stays open for about a second more, so that it can be drained.

**Why the node cannot tell.** These two histories leave it the same bytes at the same times.

| The write is young | The write is old |
|---|---|
| The socket fills during the pause. The node wakes and reads it all. Half a second later the caller sends a new write. | The socket fills during the pause, and a repeat waits behind it on the caller's machine for the whole window. The node wakes and reads. The packet that reopens the window is lost or slow, and the repeat comes half a second later. |

In the second, `TRYAGAIN` would invite a retry whose first copy may have been applied and forgotten. So both get `STALE`.

**What was mended.** An independent review sent two writes together, 0.1 s before the node woke, and the first got `STALE`. The node now asks its kernel three more things.

| It asks | Which spares |
|---|---|
| How many TCP segments have come. Reads that empty the socket, and a recount at each pulse, say how many of them are old. | All writes of a lone segment, with TLS and gRPC too, since the kernel dates it. |
| When a connection was made, as it is accepted | Connections that were made late in the pause, or just after it. |
| How much room the socket had, before anything is read from it | Later writes, if it was under half full. |

That costs a system call for each new connection, and one each 200 ms for each that is being read. In three turns on busy cores, 50 connections
made 24,100, 30,300 and 28,900 `GET`s a second before, and 27,200, 18,800 and 29,900 after. That is too noisy to show a small cost.

Two or more segments have twin histories too. In one, a command comes as the pause begins, and another as it ends. In the other, both come as it ends. The kernel joins their buffers,
and keeps only the later time, so `SO_TIMESTAMP` should not help. That is from our knowledge of its source, and was not tried.

**What was weighed for a full socket.**

| Option | Why not |
|---|---|
| End the doubt once the socket has been empty for a while | A sender that has met a closed window or a loss backs off for up to two minutes, and the connection is closed by then. |
| Close the connection at once | A library then sends what it had kept on a new connection, where it looks new and can count twice. |
| End the doubt when an HTTP/2 ping comes back | That shows only that the sender's kernel has nothing older. Its library or a proxy may, and Redis has no such ping. |
| Ask the kernel whether the window had closed | That is now done, and does not spare a full socket. |

**Tests.** `TestAYoungWriteBehindTheBacklogOfAPauseInvitesARetry` is expected to fail. Its twin is `TestAWriteThatWaitedOutAPauseBehindAFullSocketIsStale`.
The recorder [excuses such an answer](../../audit/promises/pauses.go) only from the Redis port or gRPC of a node whose pause began a window earlier, and only until that node has answered a new write
in the same way, or on a Redis connection that had a backlog in the pause. It does not measure the backlog of its gRPC connection.
An independent review found that a node which never served a write again was excused for ever. So the excuse now ends 7 s after the waking for Redis, 7 s after the first `STALE` for gRPC,
and after two minutes in any case. It covers no read, and no Redis command that keeps its true age.

**Wrong guess.** That the outage of the other nodes mattered. Any pause of a window will do.
