# A planned stop cut a pipeline whose sender had paused

**Narrowed.**

**Found by** reading, when [the port stopped awaiting a silence](../the-redis-port-stops-guessing.md).

**How it shows.** The port closed a connection as soon as it owed no reply. A library that had paused in the middle of a pipeline then sent all of it again, and its plain writes applied twice.

**Fix.** A connection that has sent a plain write since its last silence is closed only after a silence of a second. After 10 s it is closed when it is owed nothing, as before. Other connections do not wait, since their commands are safe to repeat.

**Cost.** A stop takes up to 10 s longer beside a client that keeps sending plain writes. The node serves meanwhile.

**What remains.** A longer pause looks exactly like the end of a pipeline. A client that never falls silent can still be cut. To withhold its replies would cause a silence, but would stall libraries that share one connection.

**Tests.** `TestAStoppingPortWaitsOutAPauseBetweenPlainWrites`. `TestAStoppingPortWaitsOutAnyPauseInAPipeline` is expected to fail.
