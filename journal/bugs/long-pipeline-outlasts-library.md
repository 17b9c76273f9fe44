# A very long pipeline can outlast its library's timeout

**How it shows.** go-redis or redis-py at their defaults time out, and send all of a pipeline again, so its plain writes apply twice or more. Stock commands have ids, and are not harmed.
[The common case is mended](long-pipeline-counts-four-times.md), and [two more](pipeline-deadline-begins-again.md). These are left:

- A pipeline so long that there is no time to refuse the rest of it. With go-redis on three cores, 630,000 commands were answered in time, and 2,100,000 were not.
- One of over 16,000 commands or 16 MiB, or a shorter one with [a pause between its writes and many reads](pause-hides-write.md), from go-redis 8, if it spells its plain writes in capitals through `Do`, or has asked for `INFO` on that connection first. It is slowed like a bulk load.
- One with `AUTH`, `HELLO` or `MULTI` in its middle, [behind more replies than there is room for](unread-replies-jam-pipeline.md). No library puts them there by itself.

**Found by.** Reading the code.

**Why no node can close it.** Take a caller whose pipeline is an `INCR`, and then more than it can send within its timeout, be that for length or for a stall of its own. Take another who sends only the `INCR`, and waits.
Until the rest comes the node sees the same, and it must serve the second. The first then repeats its `INCR` on a new connection, perhaps to another node, which sees just what it would of a third caller's new one.
No answer can stop that, since the library reads none while it is sending. Redis itself has the same limit.

**Tried and failed.** Refusing the repeat. A node that was still reading such a pipeline after 2.8 s answered `UNKNOWN` to the plain writes of both libraries from that address, for 10 s. With one node for an address,
an `INCR` before 3,000,000 commands then counted once, and not four times. But behind a balancer the repeat goes to another node, and there all callers share an address, so any one of them could have had the others' writes refused for good.

**Thought through, and dropped.** Applying nothing until the pipeline has all been read, and refusing one that is too long whole. A library writes in pieces, so a dry socket is no end, and every command would have to wait out a silence.

**Test.** `TestAVeryLongPipelineIsAnsweredBeforeItsLibraryGivesUp`, which is expected to fail.

An independent attack later had an `INCR` count twice in a pipeline of 400,000 commands, from a redis-rb that had begun with `info`.

**Closed** by [one rule for deadlines](../one-deadline-rule.md), under which no spelling escapes the deadline. A pipeline that is too long to send or to refuse in time is a stated limit, as it is of Redis.
