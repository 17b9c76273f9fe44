# A fast crystal ended a long hold early

**How it showed.** By arithmetic. A clock that gains 20 parts in a million ended a hold of a day 0.7 s early, since a deadline allowed a second at most.

**Found by.** An independent review of the promises.

**Why one promise must give way.** A hold must last its ttl, and be seen expired 2 s later. Take a hold of ten days, and two histories. In one, all crystals are right.
In the other, all gain 20 parts in a million. Every reading and message is the same. The first needs expiry by a reading of ten days and 2 s, and the second forbids it until ten days and 17 s.

**Fix.** To end early can sell a customer's goods to another, and to end late only makes that other wait. So from format 10 a deadline allows at least 100 parts in a million.

**What stays open.** A hold of over three hours is late by up to 0.01% of its ttl on a true clock: 9 s for a day. That passes 2 s at about five hours.

**What was not built.** The clock could follow a time daemon's rate. Holds would then rest on the daemon, and still end early without one. Allowing 0.1% without a bound would make a hold of 35 minutes late.

**Tests.** `TestAHoldOutlastsAnOrdinaryCrystal`, and `TestAHoldOfADayExpiresWithinTwoSeconds`, which is expected to fail.
