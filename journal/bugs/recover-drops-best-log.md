# `larch recover` said that it kept the best log, and lost it

**How it showed.** All three nodes came back on old copies, and only n3's had the last sale. The plan named n3's log, and the sale was gone.

**Cause.** The remedy was to tell each replica to stop waiting, in order of id. The first two elected one of themselves.

**Fix.** That remedy is gone. A range that waits is reformed around the log that was named, once all its replicas are halted and that log is still the best. [The design](recover-then-heal-erases-range.md).

**Test.** The scenario `recover-keeps-best-log`, and `TestRecoveryPlans`.

**Cost.** See [the bug of the absent node](absent-node-diverges-after-recover.md).

**Found by.** An independent review.
