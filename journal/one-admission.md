# A node has one admission controller, and a router one send window for each node

**Problem.** Nine limits acted on a client's call, and nobody could say what they did together. One Go client with blocking callers held 150,000 commands a second, and collapsed at 300,000.

**On a node** (`cf57de8`), package `admission` has the one set of probes, the limits for routing and for serving that follow them, the bound on the memory of waiting calls, and the counts of refusals.
Its behaviour is [what it was](refusing.md). **In a router**, each node has one `window`. It has the throttle, the budget for retries, the queue of large writes, and the limit that follows late answers.
That last was the Go client's alone, and now protects a node that routes for Redis too.

## The collapse

The nodes were nearly idle while it happened. The queue was in the client, for the router's lock. These are single trials of 4 to 6 s on a quiet machine, with 2 million rows, and each step includes those above it.

| One client, offered 400,000 to 450,000 a second | Answered a second |
|---|--:|
| Calls and answers go through an inbox, and only whoever finds it empty waits for the lock (`c20bfa8`) | 2,600 |
| So do cancellations, which had queued for the lock by the thousand once deadlines began to pass | 18,000 |
| New calls are refused, without the lock, once 1,024 have lain in the inbox for 5 ms; and late answers limit the calls that are out (`e99267a`) | 44,000 to 57,000 |
| Nobody waits for the lock: whoever finds it free empties the inbox (`1d667ea`) | 104,000 |
| The same without the limit that follows late answers | 185,000 |
| Four clients in place of one, before the last step | all 450,000, at a p99 of 14 ms |

In the third row the lock was free two thirds of the time. The one goroutine that waited for it was woken, and then stood in Go's run queue behind the thousands of callers whom the last holder had just woken.
The limit on late answers does harm when the client's own process is what is slow, so its floor went from 2,048 calls to 8,192.

**This is not finished.** One client holds about 360,000 a second, and beyond that it answers far fewer than it could. A program that needs more should open several clients. Sharing the table of ranges
among several routers would do that for it. Our load generator, with a goroutine for each call, cannot itself offer much more than 450,000 a second on twelve cores.

## Many clients

Offered five times what they could serve, three two-core VMs answered most commands after their deadline of 250 ms, and refused few. The queue stood in the sockets, where the node does not see it.
The window should have stopped that, but each of 48 clients could always have 8,192 calls out to a node, which is seconds of work in all. So it never came into force.

Each row is five seconds at 650,000 a second. The first five are one of the four generators, in one to three runs on different hosts, and so show only large differences.

| The least width of a window | Attempts that timed out in the worst second | |
|---|--:|---|
| 8,192 | 156,000 | It had not recovered five seconds later. |
| 64 | 6,000 | It refused commands before the surge, whenever the VMs' tail was long. |
| 256, or what was served in 100 ms | 6,000 | It answered fewer than the next. |
| 128, likewise | 4,000 to 7,000 | The best under the surge. But a scenario failed: 52 of 2,000 writes were refused because a disk was slow, though their callers could have waited. |
| 128, but only once an answer has found its caller gone (`6ed100a`) | 15,000 to 31,000 | An independent review showed that one cancelled call narrowed it, that a node 200 ms away then looked like a queue, and that its own refusals kept it narrow for good. |
| **The same, only once an answer has come after its deadline, and only while there is a queue** (`4f1d1d7`) | | Chosen. |

Over all four generators, 8,192 gave 21,450, 152,162 and 241,600 `UNKNOWN` attempts, and the chosen design, a few minutes later, 7,585, 16,042 and 28,342. At twice the rate it changed nothing.
It acts only after the first deadlines have passed, so it cannot bring `UNKNOWN` to zero. Callers without deadlines, which includes the Redis port's, are as they were.

We also froze a node nine times at 225,000 a second, in turn with `0b57636`. That build had one bad run, with 12,583 commands given up, and this one had two, with 35,475 and 17,765. All three came when the same VM was frozen. So few runs cannot rule out a cost.

**Wrong guess.** That a floor which one client needs would do no harm with many.

## Options that lost

**The node times its own streams.** A node can tell from the client's timestamps how long a message lay behind others of its stream, and refuse it after 50 ms. That would have let us delete the client's window, and we built it (`a45b6c5`, removed in `e99267a`).
An independent review showed that it missed floods of larger calls, whose queue stands in the client, and that it refused nearly everything after a pause in mid-turn. It could not see the collapse above either.

**One quota for the connections of every API** was not built. The Redis port answers in order, gRPC cannot stop reading, and a stream can do both, so each still claims from the one budget in its own way.

**Wrong guess.** That a flood test which failed on a small machine showed a fault of the new code. The old code failed it as often. A Redis connection's first `GET`s were refused for the load, so it never learned
that its values were large and that it should be slowed instead. They now wait (`2d062f9`), and six runs refused 6 of 18,000 reads, where four had refused 945 of 12,000.
