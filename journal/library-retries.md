# Refusals are worded so that no Redis library repeats a pipeline

**Problem.** An independent audit sent one pipeline through go-redis at its defaults: a `SET` that was refused for a full disk, and an `INCR` on another
range. The `INCR` was applied four times. go-redis sends a whole pipeline again if its first reply begins with `TRYAGAIN` and a space. That suits a
Redis server, which refuses all of a pipeline alike. Larch's ranges fail one by one.

| Option | Why not, or why |
|---|---|
| Only document `MaxRetries: -1` | The defaults are what people run. |
| Refuse all that follows a refusal | A node cannot see where a pipeline ends, and its commands run concurrently. |
| Another wording for clients that `CLIENT SETINFO` names | A client can turn that off, and older ones do not send it. |
| Another code, or `TRYAGAIN:` | Breaks every program that compares the first word. |
| **A tab after the code** | Chosen. The first word is the same for whoever splits at white space or matches a prefix. |

The price is that a program which splits at a space alone must change, as four of our own did. Also, go-redis no longer retries a single refused
command, and redis-py no longer raises its `TryAgainError`.

We then read the retry rules of the other libraries, and found two more answers of the same kind.

- redis-py takes `NOAUTH` and a space for a connection error, and from version 6 it then sends the pipeline again. If a token is revoked in mid-pipeline, and
  the new connection is let in, the first half applies twice. That `NOAUTH` now has a tab too.
- A command of more than 4 MiB was answered with an error and a closed connection. go-redis and redis-py take the close as a reason to send again what came before it, and the same
  happens each time. Such a command is now read and thrown away. Beyond 64 MiB the connection is still closed, since the reader may hold memory that others wait for.

Jedis, Lettuce, node-redis and ioredis act on no error of ours, except in their cluster clients, which do not work with Larch. For Jedis, Lettuce and
recent redis-py we read the source and ran nothing.

**Mended later,** by [one deadline](bugs/refusal-outlasts-library-timeout.md), which also lifted the 64 MiB. No wording helps when no answer comes. Our deadline of five seconds equals the default timeout of go-redis, so a range without a majority
still makes it repeat a pipeline. A shorter deadline would not be enough, since commands on one key wait in turn, and older versions give up after three seconds.
[The reference](../docs/commands.md#what-client-libraries-repeat) names the settings.

**Wrong guess.** That Redis's own word for "not applied" was the safest one to use as Redis spells it.
