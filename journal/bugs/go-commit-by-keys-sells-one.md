# A commit by keys sold one unit of five

**How it showed.** It raced its reserve, and both succeeded, in about 320 of 500 orders. A cart that `CartReserve` had changed could not be sold at all.

**Found by.** An independent review of the clients.

**Cause.** `CommitCart` guessed a quantity of 1 if it found no cart, and always named version 1.

**Fix.** It commits the version and the lines that it has read, and without a cart it sends nothing. A commit with quantities tries version 1 first. `ReleaseCart` always reads the lines that it checks.

**Cost.** `ReleaseCart` takes one more round trip.

**Test.** `TestACommitByKeysGuessesNoQuantity`, `TestACartThatWasChangedIsEndedAsItStands`.
