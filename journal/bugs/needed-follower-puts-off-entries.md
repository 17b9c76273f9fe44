# A follower put off catching up though its range could not commit without it

**How it showed.** A follower whose compactions were behind had missed more than one message of entries, and then the other follower died. The range took no write for as long as the
compactions stayed behind, which the writes of other ranges can make them do.

**Found by.** An independent attack on [the fix for a small follower's memory](slow-follower-overruns-memory.md) suspected it, and it was then staged.

**Cause.** That fix puts off entries that are already committed, since nobody waits for them. But the next entry does, once this follower is part of the only majority.

**Fix.** A follower puts them off only while the other voters, live and not stalled, make a majority.

**Test.** `TestCatchingUpWaitsForCompactionsUnlessTheRangeWaitsForIt`.

**Cost.** While it is needed, a follower's runs in memory can reach twice their share, as they can under ordinary writes.

**Tried and failed.** With small writes it does not show: the missed entries share a message with a new one, which is taken.
