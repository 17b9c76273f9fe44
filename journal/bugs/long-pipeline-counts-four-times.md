# A long pipeline from go-redis timed out, and counted four times

**How it showed.** With no fault, go-redis at its defaults sent 105,000 commands in one pipeline. It gave up after 5 s and sent them again, three times, and an `INCR` among them left its count at 4.

**Found by.** Reading the code. It was then staged on real processes.

**Cause.** [The deadline](refusal-outlasts-library-timeout.md) of a pipeline of over 16,000 commands began again with each reply, for the sake of `redis-cli --pipe`. The two were thought to look alike.

**Fix.** They do not: go-redis and redis-py give their names in `CLIENT SETINFO`. Their pipelines have one deadline however long they are. That one is now answered in 2.55 s, and counts once.

**Test.** `TestGoRedisIsAnsweredInTimeHoweverLongItsPipeline`, `TestHowABacklogIsDated`.

**Cost.** Through those two libraries, what a pipeline has not begun after 2.5 s gets `TRYAGAIN`, even if it is of stock commands, or the library's timeout has been raised. Send shorter pipelines, or use `larch import`.

**Not covered.** [Still longer pipelines](long-pipeline-outlasts-library.md). [Versions that give no name](pipeline-deadline-begins-again.md) have since been mended.
