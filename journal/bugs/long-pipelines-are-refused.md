# A healthy cluster refused long pipelines of plain writes

**Mended. Found by** an independent review of [the fix for resent pipelines](pipelines-are-resent.md), which made it worse.

**How it showed.** `redis-cli --pipe` had 14,340 of 50,000 `INCRBY`s refused, and all of a million. go-redis had 184,449 of 400,000 `SET`s refused.

**Cause.** Any client might be a library that will time out and send everything again, so each had the shortest library's time.

**First fix.** Three things can be seen without knowing the library.

| What the node sees | What follows |
|---|---|
| The client is still there after no byte has moved for 5.25 s, and both of a library's timeouts could have ended. | It has no library's timeout, and is served to the end. A pipeline of 200,000 commands with increments is put to that test before any write is begun (`hold.go`). |
| All of a pipeline has come. | Its library is reading, and the one with a timeout of a second starts that anew with each reply. Increments then have 2.25 s, and not 0.83. |
| The client takes no replies. | Its timeout for them has not begun. The node reads the rest ahead in time, and `SET`s have both timeouts (`overwrites.go`). |

One run each, with three nodes and the client on three crowded cores:

| Load | Took | Refused |
|---|--:|--:|
| `--pipe`, 50,000 `INCRBY`s | 0.6 s | 0 |
| `--pipe`, 300,000 | 12.9 s | 0 |
| `--pipe`, 1,000,000 | 18.9 s | 0 |
| `--pipe`, 2,000,000 | 30.8 s | 0 |
| go-redis, 400,000 `SET`s | 3.0 s | 0 |
| go-redis, 800,000 `SET`s | 2.9 s | 460,544 |

**Tried and failed.** A hang-up waits behind all that was sent before it. At first 8 MiB more input, twice what a kernel keeps, passed for proof that the client was still there.
Behind a proxy that keeps everything, an `INCR` then counted twice. Now the node must see the end, and compresses what it reads ahead so that it can.

**Thought through, and dropped.**

- To see whether a client reads while it sends takes more replies than the buffers hold, and so tens of thousands of increments that are already applied.
- `redis-cli --pipe` ends with a blank line and an `ECHO`. To go by that is to guess the library again.
- Serving everything, and [recognising the copy](copy-returns-to-its-node.md), would count twice behind a balancer.

**Cost.** A long load of increments began 5 to 11 s late.

**The fix caused a double.** An independent review gave go-redis a timeout of 12 s behind a balancer. It passed for patient, timed out while it was served, and counted four times.
No wait can exclude a longer timeout, so increments are no longer outwaited: the first row now holds only for slow pipelines of `SET`s.
[A load is known by its end](guard-refuses-loads.md) after all.

**The second row caused one too**, since go-redis has one timeout for all replies. [It is undone](same-node-misses-copy.md), and increments have 0.83 s again.

**What that left open.** A library's pipeline of increments or `SET`s that takes longer than its timeouts still has its rest refused. Take go-redis, and redis-py without a timeout, with the same
bytes. Until the first gives up, both send and read alike. Once a write is applied, the first must be refused in time, and the second should be served. To outwait them first would
serve the second, but then go-redis would get nothing of pipelines that it gets served today.

**Last fix.** [The port no longer guesses](../the-redis-port-stops-guessing.md), and all of the above is deleted. Every pipeline is only slowed.

**Tests.** `TestALongPipelineIsSlowedAndNotRefusedWhateverItWrites`, `TestAPipelineIsBegunAsItArrives` and `TestASlowLoadThatEndsWithAHalfCloseIsServed`.
