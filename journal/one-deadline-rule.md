# The Redis port hurries a connection for what it has sent, and not for its library

[A later decision](the-redis-port-stops-guessing.md) replaced this one.

**Problem.** A library that times out sends its whole pipeline again, so the port must answer first. It guessed the library from its name and its spelling:
`set` got 0.8 s and `SET` 2.5 s, and a first `info` changed both. Each guess needed another, down to withholding replies in order to see whether the client was waiting.
Three open bugs were healthy traffic that a guess refused, and a fourth was an `INCR` in capitals that doubled.

| Option | Why not, or why |
|---|---|
| 2.5 s for all, and slow every long pipeline | The simplest. But eight mended doubles return, some with no fault, such as go-redis counting an `INCR` four times. |
| 0.83 s for all | Every election shows as errors, and no bulk load is possible. |
| Hurry a connection that has sent any plain write | A `SET` and 1,000 large reads are still refused, and so is a file of `SET`s through `redis-cli --pipe`. |
| **Hurry only for a write that a resend would double** | Chosen. Every double that was ever seen was of an `INCR`. |

A conditional `SET` counts too. Its second copy fails against its first, and a caller that compares and sets then makes its change twice.

**When is a write answered?** Not when the socket takes its reply, since a library reads none until it has sent everything. And
[no rule can tell](bugs/old-write-hurries-reads.md) a busy shared connection from a library that is slow to send one pipeline. So two bounds decide.
The write counts until the client has paused for 250 ms with nothing owed, which is more than one retransmission. On a connection that never pauses it counts for 5 s.

The dating of a backlog stays: what comes behind a full socket is as old as what filled it. Without that, a long pipeline gets a new deadline for each socketful.

**Measured** once, on three nodes and their clients on four shared cores. redis-rb 4.8 was given version 5's timeout of a second.

| Client and traffic | Took | Refused | The `INCR` counted |
|---|--:|--:|--:|
| go-redis 9, 300,000 `STOCK.ADD` | 2.8 s | 0 | |
| redis-py 4.3 and 7.4, 400,000 `STOCK.ADD` | 4.0 and 4.5 s | 0 | |
| ioredis 4 and 6, node-redis 6: a `SET` and 1,000 `GET`s of 500 KB | 2.0 to 2.1 s | 0 | |
| The same three, 2,000 callers of `INCR` and `SET` on one connection | 4 s | 0 of over 220,000 each | |
| `redis-cli --pipe`, 500,000 `set` | | 0 | |
| go-redis, 20,000 `INCR` | 0.15 s | 0 | once |
| go-redis, an `INCR` and 600,000 `SET` | 1.4 s | 489,469 | once |
| go-redis, an `INCR`, 40 `GET`s and 8 `SET`s of 1 MB | 0.87 s | 13 | once |
| redis-rb, an `INCR`, 100 `GET`s and 30 `SET`s of 500 KB | | | once, in 6 of 6 |
| redis-rb, `incr` or `INCR` while a majority stands still for 1.5 s | | | once, in 20 of 20 |
| `redis-cli --pipe`, 500,000 `incr` | | 286,330 | |

**Cost.** The last row used to be slowed. And an `INCR` from go-redis or redis-py used to have 2.5 s. Eight callers saturated the cluster with pipelines of 500 `INCR`s, on a
machine with a load of 46. In two runs of four, each caller once got `UNKNOWN`. The old build gave none in four runs.
A pipeline of plain `SET`s or `DEL`s can now outlast its library, whose second copy can then overwrite another client's newer value, as with Redis.

**Tried and failed.** `redis-cli --pipe` needs the answer to its last `ECHO`, while an `ECHO` in mid-pipeline must not wait for room. To judge that by whether the socket was full
jammed the pipeline, since a node that is refusing empties the socket itself. The last `ECHO`'s reply is now kept aside. The same mistake renewed the time of a client that took no replies.

**Wrong guess.** That the library mattered. What it had sent was enough to know whether a resend could do harm.
