# At the peak, a node that was away for minutes needs more than 60 s to catch up

**Open.**

**How it showed.** [At full size](../faults-with-carts.md#catching-up-takes-long), a node that had been away for 14 s was not ready 19 s later.

**Cause.** A returning node executes all that it has missed, beside the new writes. It is sent a snapshot only once the log that it needs has been trimmed, which is after 2 GiB or ten minutes.

**Test.** `TestANodeThatWasAwayForMinutesAtThePeakCatchesUpWithinOne` is expected to fail.
