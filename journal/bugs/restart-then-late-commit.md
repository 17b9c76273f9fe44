# A write that committed late was applied again if its leader had restarted meanwhile

It has the cause and the fix of [late-commit-forgets-id](late-commit-forgets-id.md). A first mend kept the waiting entry's index in memory, and
a restart lost it. A replica now starts by taking every entry that it has not applied to be waiting.

**Test.** The second and third stories of the scenario `late-commit`; the mutant `follower-forgets-what-waits` fails it.

**Found by.** An independent review.
