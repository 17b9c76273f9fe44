# Open: a very long pipeline can outlast its library's timeout

**How it shows.** A pipeline of more than about 16,000 commands, or 16 MiB, is served for longer than its library waits, or is served for a while and then meets
a range that is down. go-redis or redis-py at their defaults then send all of it again, and its plain writes apply twice. This follows from the rule below; it was not staged with a library.

**Cause.** [The deadline](bug-refusal-outlasts-library-timeout.md) of such a pipeline begins again with each reply that is served.

**Why it is open.** Until the library hangs up, the node receives just what it would from `redis-cli --pipe` with a file that takes a minute. To answer the one
in time is to refuse every row of the other after 2.5 s. Redis itself lets a long pipeline time out. Stock commands have ids, and are not harmed.

**Test.** `TestAVeryLongPipelineIsAnsweredBeforeItsLibraryGivesUp`, which is expected to fail.
