# A reader of the feed was trimmed while it was catching up

**Found by** an independent review of the shop's promises. With a history of 30 s, a reader's backlog fell from 22 s to 14 s, and it then got `TRIMMED`.

**Cause.** One sweep covered the whole backlog in order of key, so it needed its oldest changes until its end.

**Fix.** A sweep of the feed covers at most half the time that its oldest changes have left.

**Test.** `TestAReaderThatIsGainingIsNotTrimmed`.

**Cost.** Each sweep passes over all later changes. A reader that is 44 minutes behind an hour's history needs about five sweeps, and not one.

**Not covered.** The span's first range chooses the sweep, and another may have room for less history. The sweeps of a backup are as they were.
