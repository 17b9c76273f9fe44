# A suspended machine woke sure of its tokens

**How it showed.** An independent review suspected it, by reading. It was shown with a test's clocks, not with a real suspension.

**Cause.** The five seconds were measured on a clock that stands still while the machine is suspended.

**Fix.** They have passed if either that clock or the wall clock says so. The wall clock can only make a node unsure sooner. A machine on which no clock
shows the suspension is [another bug](unseen-suspension-applies-revoked-writes.md).

**Test.** `TestASuspendedMachineWakesUnsure`.

**Cost.** One more reading of a clock for each check of a token. If the wall clock is set forward by five seconds or more, the node answers `TRYAGAIN` until it has asked the directory.

**Found by.** An independent review.
