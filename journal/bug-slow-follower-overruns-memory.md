# A follower of 256 MiB took 341 while it caught up with large values

**How it showed.** One node was stopped for nine tenths of the time under writes of 1 MiB. Profiles showed that it kept to its memory meanwhile, and overran it in the
seconds after it was let run: 79 MB were runs in memory, and 64 MB were Pebble's buffers.

**Cause.** A run was one pair in Pebble's journal, each large save made a layer of tables, and a compaction holds a pair from every layer. And catching up came as fast as it
was taken, until the runs in memory had twice their share. The 32 MiB that could wait for the log's sync did not shrink with the memory either.

**Fix.** A run is journalled in pieces of 64 KiB, under consecutive numbers and in one batch. A follower puts off entries that are already committed while compactions are behind, as
a leader does bulk loads, [unless the range needs it](bug-needed-follower-puts-off-entries.md). What waits for the log has a thirty-second of the memory, from 8 to 32 MiB.

The three nodes now peak at 221 to 234 MiB.

**Test.** `TestALargeRunIsJournalledInPieces` and `TestARunThatLacksAPieceIsNotLoaded`. The two limits on appends have
`TestCatchingUpWaitsForCompactionsUnlessTheRangeWaitsForIt` and `TestWhatWaitsForTheLogShrinksWithTheMemory`. Each of the four was seen to fail without its part of the fix.

**Cost.** The journal's pieces are part of disk format 6. A follower whose compactions are behind catches up a little later.

**Tried and failed.** The pieces alone brought the peak from 329 to 248 MiB, but left 160 MB live, which is where the collector's limit begins to give way.

**Found by.** An independent review.

**Open again since d5ea168d.** On a crowded machine, the same case took a node of 256 MiB to between 262 and 302 MiB, and over its tenth in six runs of eleven.
It is now a node that takes the flood, and not the slow follower. d5ea168d peaked at 237 to 256 in three runs.
We suspected that [the history gives way later](bug-history-gives-way.md). With it giving way at once on such nodes, the peaks were 262, 264, 265, 267 and 296.
So that is at most part of the cause, and the change was not kept. No test in the repository shows this.
