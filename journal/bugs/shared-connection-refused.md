# A Redis connection that many callers shared was refused every few seconds

**How it showed.** With no fault, eight callers on one connection each sent `STOCK.HOLDS` and `SET`, and awaited the replies. A fifth of the commands got `TRYAGAIN`.
It came with [the one deadline](refusal-outlasts-library-timeout.md).

**Found by.** An independent review.

**Cause.** Input kept the date of its backlog until the socket ran dry. Some caller's command was always in it, so the whole connection counted as one pipeline.

**Fix.** A backlog ends too when its socket has had room for 0.3 s, since nothing can then be waiting on the client's machine. What comes next is as old as its arrival.
That is always so for a library that is known by its name to share connections, and to send nothing again for being slow. None of 20,410 commands is refused now, nor any of 700 callers' under such a name.

**Test.** `TestABusySharedConnectionIsNotTakenForOneLongPipeline`, `TestHowABacklogIsDated`.

**Cost.** None. The timestamps that keep a write from applying twice are [another matter](repeat-behind-full-socket.md), and are as they were.

**Tried and failed.** Ending only those backlogs that had never reached 32 KiB: after one burst, the connection was refused as before.

**Mended later.** [A nameless client that keeps its socket full](full-shared-connection-refused.md).
