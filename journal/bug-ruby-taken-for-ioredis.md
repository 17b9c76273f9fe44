# Open: redis-rb is taken for ioredis if its first command is `info`

**How it shows.** redis-rb, with version 5's timeout of a second, called `info` and then sent `INCR`s while a majority stood still for 1.5 s. Each of 20 connections counted one twice. Without `info`, none did.

**Found by.** An independent attack on [the shorter deadline for that library](bug-ruby-gives-up-first.md).

**Cause.** Neither library gives its name, both spell their verbs alike, and ioredis is known only by the `info` with which it begins.

**Tried.** `info` now counts only before any other command but those of a handshake, which mends the connections that ask for it later.

**Why the rest is open.** The two then send the same bytes. To give both the shorter deadline would refuse every ioredis pipeline that takes over 0.8 s, with no fault. That is the one fix that is left.

**Test.** `TestRedisRbIsKnownThoughItBeginsWithInfo`, which is expected to fail.
