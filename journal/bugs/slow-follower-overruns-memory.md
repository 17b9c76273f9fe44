# A follower of 256 MiB took 341 while it caught up with large values

**How it showed.** One node was stopped for nine tenths of the time under writes of 1 MiB. Profiles showed that it kept to its memory meanwhile, and overran it in the
seconds after it was let run: 79 MB were runs in memory, and 64 MB were Pebble's buffers.

**Cause.** A run was one pair in Pebble's journal, each large save made a layer of tables, and a compaction holds a pair from every layer. And catching up came as fast as it
was taken, until the runs in memory had twice their share. The 32 MiB that could wait for the log's sync did not shrink with the memory either.

**Fix.** A run is journalled in pieces of 64 KiB, under consecutive numbers and in one batch. A follower puts off entries that are already committed while compactions are behind, as
a leader does bulk loads, [unless the range needs it](needed-follower-puts-off-entries.md). What waits for the log has a thirty-second of the memory, from 8 to 32 MiB.

The three nodes now peak at 221 to 234 MiB.

**Test.** `TestALargeRunIsJournalledInPieces` and `TestARunThatLacksAPieceIsNotLoaded`. The two limits on appends have
`TestCatchingUpWaitsForCompactionsUnlessTheRangeWaitsForIt` and `TestWhatWaitsForTheLogShrinksWithTheMemory`. Each of the four was seen to fail without its part of the fix.

**Cost.** The journal's pieces are part of disk format 6. A follower whose compactions are behind catches up a little later.

**Tried and failed.** The pieces alone brought the peak from 329 to 248 MiB, but left 160 MB live, which is where the collector's limit begins to give way.

**Found by.** An independent review.

## It came back, on the node that takes the flood

On a crowded machine, the same case took a leader of 256 MiB to between 262 and 302, and over its tenth (281) in six runs of eleven.

**Causes.** They come from the collector's trace, and from heap profiles taken when it reported a peak.

1. The live heap swings between 80 and 200 MiB every few seconds. One sample above 157 lifted the collector's limit past the node's ceiling, to 140% of that sample,
   and garbage filled the room at once.
2. A leader kept the entries that it had sent to catch a follower up, until its line of such sends and the range's inbox had been worked off. Profiles showed up to
   13 MiB of those, and only the number of ranges bounded them.

d5ea168d has both faults. It probably meets them less often because its [history gives way sooner](history-gives-way.md), so that values are stored once and not twice.

**Fix.** The limit stays at the ceiling until the live heap has been too large for over ten samples in a row, or is a tenth above the ceiling. Entries are let go once they are sent.

These are the highest nodes' peaks. Most runs were made two at a time, on six crowded cores.

| Build | Peaks, MiB |
|---|---|
| d5ea168d | 222, 226, 250, 259, 269, 274 |
| Before the fix | 265, 274, 277, 285, 293 |
| With the rule for the limit alone | Eleven from 237 to 266, and one of 335 |
| With both | 232, 235, 236, 242, 247, 249, 250, 250 |

The run of 335 had 238 MiB live, and no profile was taken of it. We blame the second cause, since that was the only part of the profiles for which we found no bound.

**Tests.** `TestAPassingPeakDoesNotLiftTheLimitPastTheCeiling` and `TestALeaderKeepsNoEntriesThatItHasSentToCatchUp`. Each was seen to fail without its part of the fix.

**Cost.** A node that really outgrows its memory collects hard for ten seconds before its limit rises and it warns.

**Tried and failed.** With the history giving way at once on such nodes, the peaks were 262, 264, 265, 267 and 296. That change was not kept.

**Left as it is.** Up to 37 MiB of a peak are batches that were given to Pebble. Its queue of memtables is resliced after a flush, so it seems to keep flushed ones for a while.
