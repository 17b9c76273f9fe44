# With no fault, or at a planned stop, a library sent an applied pipeline again

**Found by** an independent review of the recorded promises, with go-redis at its defaults.

| How it showed | Cause | Fix |
|---|---|---|
| An `INCR` before a million `SET`s on a link of 50 Mbit/s counted four times. | The head of a pipeline was applied before it was known that the rest could come. | A write that a resend would double waits for the end of its pipeline, or is refused untried (`lookahead.go`, `flow.go`). |
| `SET price old` before 1,600,000 more undid another client's confirmed write. | Progress renewed such a pipeline's deadline without end. | It does so only for a client that reads while it sends (`overwrites.go`). |
| An `AUTH` behind many unread replies jammed its pipeline. | Only refusals could be owed without room in the pipeline. | Owed replies are a queue, which keeps those that bind (`owed.go`). Such a client is read for 30 s, and not 2.5, unless others wait for memory. |
| SIGTERM cut a pipeline that a balancer took 7 s to pass on. | A busy connection was read for 5 s, and `SET`s were not awaited through a pause. | It is read for 15 s, and every plain write counts. |

**Tests** are in `internal/server/resp/resend_test.go`.

**Wrong guess.** [Waiting for a pipeline's end](long-pipeline-outlasts-library.md) had been dropped, since "every command would have to wait out a silence".
Only long input need wait: neither a link nor a library's buffer cuts off less than a kilobyte, and what they cut nearly always ends within a command.

The first fix let each write wait afresh, so the last ones of a slow pipeline were applied when its library might have given up. They are now refused too.

**Cost.**

- A pipeline of `INCR`s waits 0.5 ms for each kilobyte, up to 250 ms, so one connection that awaits each pipeline sends at most 2 MB a second of short ones.
  One connection of `redis-benchmark -t incr -P 1000` had 22, 26 and 24 thousand a second, where the old build had 113, 70 and 42 thousand. The builds alternated on four crowded cores, so this is rough.
- go-redis's 400,000 `SET`s of one key used to be served. On four shared cores 184,449 now got `TRYAGAIN`; of 100,000, none did.
- A connection with plain writes that is never silent holds up a stop for 15 s.

**Not covered.**

- A client that itself stalls between two commands, for longer than the silence, looks like one that has finished and waits. The second must be served.
  A lost segment has the same effect if the input before it happens to end with a command.
- [A reply that is lost](library-resends-after-lost-reply.md).

[Long loads](long-pipelines-are-refused.md), and [`SET`s on a slow link or during a stop](slow-link-resends-sets.md), were mended later.
