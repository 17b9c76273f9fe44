# redis-rb gave up before the deadline, and a library could lose its name

**How it showed.** By reading: from version 5, redis-rb waits for one second and then sends a command again, so a plain write that met an election could apply twice. That library itself has not been run.
And a node that had yet to join refused `CLIENT SETINFO`. Libraries ignore that, so their connections stayed nameless, and [were slowed past their timeouts](long-pipeline-counts-four-times.md).

**Found by.** An independent review of the clients.

**Cause.** The deadline of 2.5 s was chosen for go-redis and redis-py. A name counted only if its command was carried out.

**Fix.** redis-rb gives no name, and spells its verbs as [go-redis 8 does](pipeline-deadline-begins-again.md). From its first plain write, such a connection's commands have a third of the time. A name counts whatever the answer (`resp/deadline.go`).

**Test.** `TestAWriteThatIsSpeltAsByRedisRbHasAThirdOfTheTime`, `TestALibraryThatGaveItsNameBeforeTheNodeHadJoinedIsKnown`, `TestALibrarysHabitShowsByItsNameOrItsSpelling`.

**Cost.** Availability. Those two libraries, and any other nameless client with a plain write in lower case, `redis-cli` for one, get `TRYAGAIN` or `UNKNOWN` after 0.8 s, so an election can show as errors.

**Tried and failed.** Nothing.
