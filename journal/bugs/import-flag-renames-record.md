# An import that was run again with `--exact-keys` undid sales

**How it showed.** A file set 5, one was sold, and the same file with `--exact-keys` added or dropped set 5 again. The import itself suggests that flag.

**Found by** an independent review.

**Cause.** A record's name ends with the start that all keys share, so that a token with a prefix may write it. A space before one key changed that start.
The test found a second cause: the digest was taken after lone returns had been replaced, which `--exact-keys` does not do.

**Fix.** The digest is of the text as it was read, and the shared start is always that of the tidied keys. The name that `950f4fe` would have used is looked up too.

**Thought through, and dropped.** Scanning for the digest: a token with a prefix may not, and letting it would let it confirm a guess at another's file.
The start that both readings share: one stray space would put the record out of such a token's reach.

**Test.** `TestARerunWithOtherFlagsKeepsSales`, `TestAnEarlierBuildsRecordOfUntidyKeysIsFound`.

**Cost.** A token whose prefix tidying would change, such as one that begins with a space, is refused the record even with `--exact-keys`.
