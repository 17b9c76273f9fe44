# A command whose answer took half a second was never answered

**How it showed.** A lone caller, far from the cluster, on a narrow link or with slow disks on every node, got `UNKNOWN` for every command, though each was applied.

**Cause.** The router gave a silent node 400 ms, then sent another copy and threw away the answer to the first. The second fared the same.
Term checks had the same mistake: they were given up after 500 ms, though a node with a longer round trip still counts as live.

**Fix.** A copy that is overdue is no longer counted on, but its answer still ends the call if it is the first. Only `Done` is taken, and of a write only if
that copy has stored its answer under the token, where later ones find it (`Request.AnswerBinds`). The wait doubles with each overdue copy, and a large write
begins with a microsecond for each byte. A term check has 1.3 s, the longest round trip that `liveness` allows.

**Test.** `TestAnAnswerThatComesLateIsTaken`, `TestALargeWriteHasTimeToCrossANarrowLink` and `TestAReadWaitsForASlowVoterButNotForOneThatWasSilentAlready`.

**Cost.** A call that meets two silent nodes in turn waits 800 ms for the second, and a write of 1 MiB waits a second for a silent node, unless
other calls find the new leader sooner. A link still forgets a copy after 3 to 6 s, so an answer that takes longer than that is lost.

**Tried and failed.** Taking every late `Done`. The first copy of a lone stock command stores no token, so a `COMMIT` was answered `NOHOLD`, and its second
copy then sold the hold, which had been made meanwhile. Seed 35 of the simulator found that, and `TestALateAnswerThatLeftNoTraceIsNotTaken` keeps it.

**Found by.** An independent review.
