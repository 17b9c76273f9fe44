# A restore could have a caller's later command without the earlier (narrowed)

**Found** by reading the design of restores. It was never seen on real processes.

**Cause.** Ranges were cut at one logical time, and leaders that restart without hearing each other differ on that by seconds.

**Fix.** `--to` goes by wall times, and by logical time among leaders whose clocks agree to 0.1 s. The latest restore ends with a stretch, and a stretch is now
held back, up to twice, if its sweep shows signs of an outage. Each time that delays the archive by two seconds.

**What is left.** `--to` can still cut two commands out of order if wall clocks differ by more than 0.1 s. Take A at logical time 1 labelled 105, B on another range
at 2 labelled 95, and a restore to 100. If A's leader's clock is fast and one caller sent A and then B, then B needs A. If the clocks are right and A's leader had
restarted, then B is needed and A is barred. The archives are the same. Telling them apart takes a token that callers pass on, which the Redis protocol lacks.

**Test.** TestACutoffLeavesOutWhatIsLateAndWhatRestsOnThat and TestAStretchEndsOnlyWhereItsDateIsSure. TestRestoresToRandomTimesAcrossOutages checks each caller's order.
