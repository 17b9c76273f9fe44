# A restore could have a caller's later command without the earlier (open for `--to`)

**Found** by reading the design of restores. It was never seen on real processes.

**Cause.** Ranges were cut at one logical time, and leaders that restart without hearing each other differ on that by seconds.

**Fix.** `--to` goes by wall times. The latest restore ends with a stretch, and a stretch is now
held back, up to twice, if its sweep shows signs of an outage. Each time that delays the archive by two seconds.

**What is left.** `--to` can still cut two commands out of order if wall clocks differ by more than the time between them. The last release kept that order, except after outages.
 Take A at logical time 1 labelled 105, B on another range
at 2 labelled 95, and a restore to 100. If A's leader's clock is fast and one caller sent A and then B, then B needs A. If the clocks are right and A's leader had
restarted, then B is needed and A is barred. The archives are the same. Telling them apart takes a token that callers pass on, which the Redis protocol lacks.

**What failed.** We first went by logical time among leaders whose clocks agreed to 0.1 s. But cluster time lags by a message's delay, and an independent review
with sites 70 ms apart lost writes that had been confirmed up to 68 ms before the time asked for.

**Test.** TestACutoffKeepsOneCallersOrderThoughWallClocksDiffer is expected to fail. What is fixed has TestACutoffLeavesOutWhatIsLateAndWhatRestsOnThat and TestAStretchEndsOnlyWhereItsDateIsSure. TestRestoresToRandomTimesAcrossOutages checks each caller's order.
