# A hold was seen late while its range was slow to write

**How it showed.** With every sync 0.8 s slow, reads showed holds up to 2.2 s past their ttl, while `status` had no problem. While a range's writes stalled altogether, its reads showed a hold until they went on.

**Found by.** The promise check.

**Cause.** A hold that has been seen expired must stay so under any later leader. So it expires only by an entry, which may wait for the one before it, and then for its own syncs. Reads did not wait for that.

**Fix.** A read that would show a hold which was 400 ms overdue when the read arrived now waits for the next entries, and is refused after 3 s (`apply/read.go`, `host/applier.go`). The row says when its first hold is due,
so other reads look at no holds. While [a long margin](slow-spell-lengthens-holds.md) has been awaiting its refund for 400 ms, a hold that is due within 10 s counts as overdue too.

**Test.** Scenario `overdue-hold`, which catches the mutant `overdue-hold-shown`; `TestReadsOfABusyKeyOnSlowDisksAreAnsweredAndShowNoHoldLate`; `TestAScanDoesNotShowAnOverdueHold`.
In `hold-after-slow-disks` and `outage-is-counted`, two reads that had shown a late hold now wait, and see it expired.

**Cost.** Availability. A range that can commit nothing refuses reads of the keys with overdue holds, and any scan or export that reaches one. Its other keys are read as before. Full disks still take the entry
that expires a hold, unless not a byte is free. A read of a key that has holds takes one more reading of the clock.

**Tried and failed.** Without the rule for refunds, a short hold on disks that took 0.9 s was still shown 2.04 s late. With it the worst was under 1.5 s.

**What was left.** [A refund that is lost](lost-refund.md), which has since been mended.
