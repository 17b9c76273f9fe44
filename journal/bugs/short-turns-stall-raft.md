# A token for one prefix kept Raft waiting with cheap commands

**How it showed.** In an independent review, 1,200 connections to one node each sent 250 `COMMAND`s a second, 2 MB in all. Writes through another node took up to 1.5 s.
With 80 kB a second of `INCR` on a value of 1 MiB, they took up to 2.2 s.

**Cause.** Only connections that had used up a turn queued in a lane, so any number of turns that stopped just short could be ahead of Raft. `COMMAND` made its
answer afresh each time, and `INCR` had the whole value copied into an error, on every replica.

**Fix.** The other turns have a lane too, of 128 places. `COMMAND`'s answer is made once, and `INCR` reads only as much as a number can have. The slowest writes now take 0.3 s and 0.4 s.

**Test.** `TestFewTurnsOfAnyLengthAreAheadOfRaft`, `TestAnIncrementDoesNotCopyALongValue`, `TestTheListOfCommandsIsNotMadeForEachCaller`.

**Cost.** A lock and a small allocation for each turn. With more than 128 connections ready at once, their commands may leave in smaller batches.

**Found by.** An independent review.
