# An export showed holds that were not of its moment

**Found by.** An independent review, on real processes, before exports of one moment were released. Neither bug needed a fault, and neither touched `on_hand`.

## Holds that run out together

**How it shows.** One range had 600,000 single holds with one deadline. An export that began 1.3 s before it, and was read slowly, showed 565,182 of them as
expired. One that began 3.1 s after it showed 229,376 as held, though `STOCK.MGET` had shown a sample of them as expired.

**Cause.** A read takes expired holds out of a row by the range's clock, and an export takes the row back by its events. But the leader writes the
events of expiries later, here some 50,000 a second. A hold whose event had yet to come was thus expired too soon, and one whose event came during the export was revived.

| Option | Why it lost, or what it cost |
|---|---|
| Settle each row by the clock as it stood at the moment | Not built. An event adds up holds of many deadlines, so each such key needs a search of its ids, which a short id window may have emptied. |
| Have the range keep the read until the events are written | Not built. It gives up after 3 s, with the answer of a range that has no majority. |
| **Go by the events alone, and have the cut wait for those that were due when it began** | Chosen. The first sweep passes over the list of due keys anyway. |

Both exports are now exact. The one that began 0.3 s after the deadline waited 12 s, and one without `--held` would too. Beside a steady flow of some thousands of expiries
a second, 30 exports took a median of 80 ms, and 70 ms before. Those are single runs, with three nodes and the client on four busy cores.

We first meant to show each row just as it is stored. But holds that ran out under format 8 are in no list, and get no event until their key is next written. Those are still settled by the clock.

**Tests.** `TestAScanAtCountsAHoldThatRanOutLaterThoughItsEventIsLate`, `TestACutsFirstSweepStopsAtEachHoldThatHadRunOutAndLacksItsEvent`, `TestAScanAtDoesNotCountAHoldThatRanOutUnderFormat8`.

## A cart that is refused outside the exported keys

**How it shows.** Beside 32 callers whose every state was modelled, 542 exports had 50 wrong answers, all among the third that had `--start` and `--end`. They counted the line of a reserve that was then refused.

**Cause.** An undecided reserve stayed if its lines in the span had granted it, whatever the others had answered.

**Fix.** The cut reads all the lines of such a reserve. It then sweeps all keys too, since only then does the moment follow a confirmed grant outside the span. The same load gave no wrong answer in 595 exports.

**Test.** `TestAnExportOfSomeKeysHoldsNothingForACartThatIsRefusedElsewhere`.
