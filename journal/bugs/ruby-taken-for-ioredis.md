# redis-rb was taken for ioredis if its first command was `info`

**How it showed.** redis-rb, with version 5's timeout of a second, called `info` and then sent `INCR`s while a majority stood still for 1.5 s. Each of 20 connections counted one twice. Without `info`, none did.

**Found by.** An independent attack on [the shorter deadline for that library](ruby-gives-up-first.md).

**Cause.** Neither library gives its name, both spell their verbs alike, and ioredis is known only by the `info` with which it begins. The two then send the same bytes.

**Fix.** They need not be told apart. redis-rb's timeout is for each wait on its socket, so it minds only a second of silence. From its first plain write, such a connection's commands have 0.8 s
from their arrival or from the last reply that its socket took, and the usual 2.5 s at most (`dueIfWrite` in `resp/deadline.go`).

**Test.** `TestRedisRbIsKnownThoughItBeginsWithInfo`, which failed before, and `TestWhatBeganWithInfoHasItsTimeFromItsLastReply`. On real processes, with redis-rb 4.8 given version 5's timeout, 20 of 20 connections
counted too much before and none after. With pipelines of 400 it was 19 and none, and with 10,000 it was 4 and none. Version 5 itself was read, and not run.
With no fault, ioredis 4.31 and 5.3 had nothing refused, in a pipeline that took 2 s or in a load of 300,000 commands.

**Cost.** Availability. An ioredis that gives no name, and has written a plain value, gets `TRYAGAIN` or `UNKNOWN` when a command is held up for 0.8 s, so an election can show as errors.

**Tried and failed.** Counting `info` only before any other command but those of a handshake. That mended just the connections that ask for it later.
And [counting a reply that still waited](ruby-blocked-in-write.md) for the client.
