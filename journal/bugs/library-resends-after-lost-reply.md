# A Redis library resends a plain write whose reply was lost

**Ended for counts, and a stated limit for `SET` and `DEL`, as in Redis. Found by** an independent review of the recorded promises.

**How it shows.** go-redis at its defaults sends single `INCR`s. Three kills of its node had 20 to 40 count twice.
A resent `SET` undoes another client's write, and a resent `SET NX` is refused by its own first copy. Stock commands have ids, and are not harmed.

**Cause.** The write commits, and its node dies or stands still before it has replied. The library connects anew, to any node, and sends the same bytes.

**Two histories.** In both, a caller sends `INCR n`, the node commits it, writes `:1` to its socket, and its machine dies. A new connection then brings `INCR n`.

1. The reply never left the machine. The second `INCR` is the library's copy, and `n` must end as 1.
2. The reply arrived. The second `INCR` is the caller's next sale, and `n` must end as 2.

Every node has seen and stored the same bytes at the same times. The protocol has no id for a command or a caller, and no acknowledgement of a reply.
For a pause, let the node stop just before it writes the reply, and wake as the library's timeout ends: whether the reply or the timeout came first is known only to the client.
With `SET k a`, and another client's `SET k b` in between, `k` must end as `b` in the first history and `a` in the second.

| Thought through | Why not |
|---|---|
| Answer `UNKNOWN`, unapplied, to a write that equals one whose reply is in doubt | It is truthful. But every plain write would need a second replicated entry to say that its reply was delivered, and TCP's acknowledgement does not show that the library read it. A busy counter always has such a write, so it would serve one caller at a time. |
| Give a write a deadline, after which it cannot commit | The writes in question had been proposed before the fault. Those that wait in a paused node's socket are refused. |
| Reply before committing | That loses confirmed writes. |

**A client that stalls between two commands** of a pipeline, until its own timeout, has the same effect. The node sees `INCR n` and a silence, just as from a caller who awaits the reply and must be served.
It then sees the connection close, and `INCR n` on another, just as if that caller had gone on to its next sale.

[The manual](../../docs/commands.md#what-client-libraries-repeat) has the setting that stops each library's repeats.

**Fix.** [The port no longer guesses](../the-redis-port-stops-guessing.md). It refuses `INCR` and its kin unless the node has `--plain-counters`, and every copy of another plain write is a command.

**Tests.** `TestNoCountIsWrongThoughLibrariesResend`, `TestPlainCountersAreRefusedUnlessTheNodeAllowsThem` and `TestAnIncrementCountsTwiceOnlyIfALibrarySentItTwice`.
