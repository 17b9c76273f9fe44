# A stored row with impossible counts was shown, or made the node panic

**How it showed.** `FuzzSnapshot` installed a snapshot with a row that had -25 on hand and 24 held. Reading it panicked. Such a row whose holds were not yet due was shown as it stood.
No node writes such a row, and checksums catch damage, so it takes a peer that forges a snapshot. It has not been seen on real processes.

**Cause.** Counts were checked when a row was written or when settling changed it, but not when it was read. And [the check on settling](held-recount.md) panicked, though what it judges may have come from another node.

**Fix.** `rules.DecodeRow` refuses a row unless `0 <= held <= on_hand`. Settling returns an error if the row and its index disagree. Either error stops the node, as any unreadable state does.

**Test.** `TestARowThatWasStoredWithImpossibleCountsIsAnError`, `TestAnIndexThatHoldsMoreThanItsRowIsAnError`, and the input `impossible-counts` of `FuzzSnapshot`. Each failed without the fix.
An independent review found no way to break it, in 2.7 million commands and 51 restarts. From reading alone, it suspected three more, which are mended too:

- A live hold that is larger than its row's `held` made the node panic when it was ended. That takes forgery as well, and is now an error (`TestAStoredHoldThatIsLargerThanItsRowIsAnError`).
- A row of an unknown kind was read as a plain value, and one that held something with no time due as holding nothing. Both take forgery, since another format is refused at the start, and both are now
  errors (`TestARowOfAnUnknownKindIsAnError`). A time that is wrong but possible cannot be told from the row.
- A hold that was postponed or refunded had its row written though its index could not be read, as on a failing disk. That did no harm, and so has no test: the counts are unchanged, and the node stops without saving.

**Cost.** Two comparisons for each stock row that is decoded. It was not measured.

**Tried and failed.** Nothing.

**Found by.** The project's own fuzzer.
