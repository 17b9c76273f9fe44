# `FORCE` was taken for an id

**How it showed.** Five confirmed sales removed one unit. An empty id counted each repeat.

**Found by.** An independent review of the clients.

**Cause.** Only the Redis port had a guard, and only for the last word.

**Fix.** `Command.Validate` refuses a keyword as a new name. The command line refuses an id that is given and empty.

**Cost.** A program that used those words as names must choose others.

**Test.** `TestTheVerbsTakeNamesAndGiveValuesExactly`.
