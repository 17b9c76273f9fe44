# At the peak, a node that was away for minutes needs more than 60 s to catch up

**Open.**

**How it showed.** [At full size](../faults-at-full-size.md), a node that had been away for 180 s at 18,000 carts a second was ready after 79 s, in one run. It had the log within 10 s, and then kept 3.6 of its four cores busy.

**Cause.** A returning node executes all that it has missed, beside the new writes. It is sent a snapshot only once the log that it needs has been trimmed, which is after 2 GiB or ten minutes.

**Snapshots do not mend it.** With `--tune follower-patience=10s`, a node that had been away for 45 s was sent 24 snapshots, 13 GB in all, and was ready after 80 s, in one run.
So a rule that chose the cheaper way would only cap the wait there, on loopback, and would cost more on a real network or with an older store. We did not build it.

**Test.** `TestANodeThatWasAwayForMinutesAtThePeakCatchesUpWithinOne` is expected to fail.
