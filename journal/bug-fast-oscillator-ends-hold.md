# A fast crystal ends a long hold early (open)

**How it shows.** By arithmetic. A clock that gains 20 parts in a million ends a hold of a day 0.7 s early, since a deadline allows a second at most.

**Found by.** An independent review of the promises.

**Why no allowance mends it.** A hold must last its ttl, and be seen expired 2 s later. Take a hold of ten days, and two histories. In one, all crystals are right.
In the other, all gain 20 parts in a million. Every reading and message is the same. The first needs expiry by a reading of ten days and 2 s, and the second forbids it until ten days and 17 s.

**What could.** A time daemon can tell the two apart, so the clock could follow its rate while that is within, say, 200 parts in a million of the crystal's. That is not built.
Holds would then rest on the daemon, and the log's readings, which pass from process to process by the raw clock, would have to be corrected too.
Allowing 0.1% without a bound would instead make every hold of a day 86 s late.

**Test.** `TestAHoldOfADayOutlastsAnOrdinaryCrystal`, which is expected to fail.
