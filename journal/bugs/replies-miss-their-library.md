# Replies that were ready in time did not reach their library

**Found by** an independent review of the Redis port, with go-redis and ioredis at their defaults.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An `INCR` before 30 `GET`s of 1 MB counted four times on a link of 4 MB a second. | A command counted as answered once its reply was encoded, and 32 MiB could wait. | Behind a plain write, no value is read while 1 MiB waits. The rest is refused at its deadline. | `TestLargeReadsBehindAnIncrementAreRefusedWhileTheirRepliesLag` |
| A planned stop doubled the `INCR`s of a client whose event loop was busy for 0.2 s. | The node closed 100 ms after its last reply. The client's next write drew a reset, and it dropped what it had not read. | A connection with a plain write stays open for 2.5 s after its last command. | `TestAStoppingPortLingersForAClientThatHasJustWritten` |
| A pipeline of a `SET`, large reads and large writes went unread for over 5 s. | A jammed connection had no turns in which to find that its client was not reading. | It asks for them. | `TestAJammedPipelineOfSetsGetsTurnsInWhichToBeFoundDeaf` |

**Cost.** A stop can take 2.5 s longer.

**Not covered.** One reply that is too large for its link, or a proxy that takes replies far faster than it passes them on.
