# Open: a very long pipeline can outlast its library's timeout

**How it shows.** go-redis or redis-py at their defaults time out, and send all of a pipeline again, so its plain writes apply twice or more. Stock commands have ids, and are not harmed.
[The common case is mended](bug-long-pipeline-counts-four-times.md). Three are left:

- A pipeline so long that there is no time to refuse the rest of it. With go-redis on three cores, 630,000 commands were answered in time, and 2,100,000 were not.
- One of over 16,000 commands or 16 MiB from a version that does not send `CLIENT SETINFO`, such as go-redis 8. It is slowed like a bulk load.
- One with `AUTH`, `HELLO` or `MULTI` in its middle, [behind more replies than there is room for](bug-unread-replies-jam-pipeline.md). No library puts them there by itself.

**Found by.** Its developer, by reading.

**Why it is open.** Nothing marks the end of a pipeline, and a repeat comes on a new connection, with nothing to tell it from new commands. A node must apply a command without waiting for what may follow it,
and what follows can take longer than any timeout merely to be received. Redis itself has the same limit.

A nameless library sends just what `redis-cli --pipe` would, with a file that takes a minute. To answer the one in time is to refuse every row of the other after 2.5 s.

**Thought through, and dropped.** Applying nothing until the pipeline has all been read, and refusing one that is too long whole. A library writes in pieces, so a dry socket is no end, and every command would have to wait out a silence.

**Test.** `TestAVeryLongPipelineIsAnsweredBeforeItsLibraryGivesUp`, which is expected to fail.
