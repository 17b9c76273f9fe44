# Holds ended early while a time daemon slewed the clock

**How it showed.** With one node's monotonic clock gaining a part in twelve, as chrony may make it, holds of 100 s had expired after 98 s, and another cart got their units.

**Cause.** Linux slews `CLOCK_MONOTONIC` along with the wall clock, and Go reads no other.

**Fix.** `sched.System` keeps the time of `CLOCK_MONOTONIC_RAW`. That takes a system call, so it reads Go's clock, and compares the two every 10 ms.
The error is under a millisecond, and does not add up. A timer that fires early is set again.

**Test.** `TestASlewedClockMovesTheTimeNeitherAheadNorBack`.

**Cost.** At most a hundred system calls a second. Other systems than Linux use Go's clock as before.

**Tried and failed.** Nothing.

**Found by.** An independent review.
