# A long pipeline's deadline began again, and go-redis sent it twice

**How it showed.** With no fault, go-redis 8 at its defaults sent an `INCR` and 400,000 `SET`s in one pipeline, and the count was 2. Once that library was recognised, it still happened now and then with 600,000.
With [a pause in it](pause-hides-write.md), a pipeline of only 6,501 commands counted four times.

**Found by.** Trying to mend [the longest pipelines](long-pipeline-outlasts-library.md); the short one by an independent review of the clients.

**Cause.** That version gives no name, so it was slowed like a bulk load. And for any library, a socket that ran dry between two commands began a new deadline, in one run after 2.3 s of the old.

**Fix.** go-redis spells its verbs in lower case, so a nameless connection that sends a plain write like that, in an array, is taken for it. ioredis does so too, but asks for `INFO` first.
A library that sends one pipeline at a time cannot have begun another while a command is unanswered, so its deadline then runs on, if it has lately filled its socket (`resp/deadline.go`).

**Test.** `TestGoRedisIsAnsweredInTimeThoughItGivesNoName`, and a case of `TestHowABacklogIsDated`. With go-redis 8, pipelines of 300,000 to 1,000,000 commands then counted once.

**Cost.** A file for `redis-cli --pipe` that has its plain writes in lower case, in arrays, gets `TRYAGAIN` [after 0.8 s](ruby-gives-up-first.md). One in capitals, or of inline commands, is slowed as before.
The end of a pipeline that go-redis or redis-py takes over 2.5 s to send can get `TRYAGAIN` too, whatever its timeout.

**Tried and failed.** At first the deadline ran on however roomy the socket. An independent review turned off the `INFO` of ioredis 5, whose shared connection was then taken for one pipeline, and refused every 2.5 s.
That is another case of `TestHowABacklogIsDated`.
