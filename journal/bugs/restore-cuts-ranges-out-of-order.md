# A restore could have a caller's later command without the earlier

**Found** by reading the design of restores. It was never seen on real processes, which share one wall clock here.

**Cause.** Ranges were cut at one logical time, and leaders that restart without hearing each other differ on that by seconds.
Our first fix cut `--to` by wall times. That lost the order whenever wall clocks differed, which the last release had kept.

The changes alone cannot settle it. Take A at logical time 1 labelled 105, B on another range at 2 labelled 95, and a restore to 100. If A's leader's wall clock
is fast and one caller sent A and then B, then B needs A. If the wall clocks are right and A's leader's cluster time lags, then B is needed and A is barred.

**Fix.** The backup measures which it is. Every two seconds it reads each node's wall clock, and each stretch records how far apart they were.
A change that is labelled within that skew of the time is left out if it follows a late one in logical time. So equal clocks cut by labels, unequal ones
by logical time, and no write is lost that was confirmed more than the skew before the time.

The latest restore ends with a stretch, which is held back, up to twice, if its sweep shows signs of an outage. Each time that delays the archive by two seconds.

**What is left.** Order can be lost where both clocks are wrong at once, or by a skew too small for the backup's round trips to prove.
To close those takes a token that callers pass on, which the Redis protocol lacks.

**What failed.** We first went by logical time among all leaders whose clocks agreed to 0.1 s. But cluster time lags by a message's delay, and an independent review
with sites 70 ms apart lost writes that had been confirmed up to 68 ms before the time asked for. We then assumed that margin for the last release's backups alone, and a second review lost 66 ms of one.
For those, one of the two histories must lose. We next trusted the labels, which is right only if the clocks were.

**Format 9** now guesses neither way. If the labels and logical time agree around the time, or disagree by at most 5 ms, the restore cuts at one logical time.
Otherwise it refuses that time, and names the dates of the stretches on either side, at which it can cut by logical time.

**Why those stay open.** In each pair the archive has the same bytes, since no node learns who sent a command, or what that caller had seen. A and B are on different ranges, and the restore is to 100.

| Case | One history | The other |
|---|---|---|
| Clocks that differ by less than can be measured. A is labelled 100.2 and B 99.9. | A's leader's clock is fast. One caller sent A, and then B. To keep B alone breaks that caller's order. | The clocks are right, and two callers sent them. B was confirmed before 100, so to leave it out loses a write. |
| Format 9. A has logical time 1 and is labelled 101, and B has 2 and is labelled 97. | A's leader's clock is 5 ms fast, and one caller sent A and then B. | The clocks are right, and A's leader's logical time lags. B was confirmed 3 ms before the time. |

To keep A too would restore a write from after the time, which may be the mistake that the restore is to undo. To refuse, as format 9 does beyond 5 ms, sends the operator to a stretch's end, up to two seconds earlier.

Two cures need no token, and neither was built. A node could hold each answer back for the clocks' error, but only synchronised clocks bound that. Or a backup could stop all ranges' writes until each has marked a cut.
Then one range without a majority would stop the rest, every two seconds, and only those cuts could be restored.

**Cost.** Three small calls to each node every two seconds, and 16 bytes a stretch.

**Test.** TestACutoffKeepsOneCallersOrderThoughWallClocksDiffer, TestTheSkewIsReadFromEveryNode, TestACutoffLeavesOutWhatIsLateAndWhatRestsOnThat and
TestAStretchEndsOnlyWhereItsDateIsSure. TestRestoresToRandomTimesAcrossOutages checks each caller's order.
TestFormat9NeverRestoresACallersSecondWriteWithoutItsFirst covers format 9.
