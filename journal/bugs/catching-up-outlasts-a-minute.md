# At the peak, a node that was away for minutes can need more than 60 s to catch up

**Open, and mended in part.**

**How it showed.** [At full size](../faults-at-full-size.md), a node that had been away for 180 s at 18,000 carts a second was ready after 79 s, in one run. It had the log within 10 s, and then kept 3.6 of its four cores busy.
With `--tune follower-patience=10s`, a node that had been away for 45 s was sent 24 snapshots, 13 GB in all, and was ready after 80 s.

**Found by.** Those trials.

**Cause.** A returning node executed all that it had missed, beside the new writes. It was sent a snapshot only once the log that it needed had been trimmed, and snapshots spent most of their time waiting.

**Fix.** From format 12, a follower with a long backlog [asks for snapshots in its place](../shortcuts.md), and replays meanwhile. Snapshots wait less, in any format. That page has the measurements.

**What remains.** At full size, with three nodes on one disk of 303 MB a second, a node that had been away for 180 s was still not ready after 65 s. By snapshots alone it took 37.5 s.
We tried to [keep the replay away from the ranges that are next for a shortcut](../shortcuts.md#the-replay-begins-at-the-other-end), and could show no gain.
And a node whose state takes over a minute to copy, and whose absence takes over a minute to replay, must need longer. `TestANodeWhoseSnapshotsAreSlowCatchesUpWithinAMinute` is expected to fail.

**Tests.** `TestANodeThatWasAwayForMinutesAtThePeakCatchesUpWithinOne`, `TestANodeThatRestartsWithItsBacklogInItsLogTakesShortcuts`, `TestATurnCarriesManyChunks`,
`TestAVoterIsSentFewLargeSnapshotsAtOnceAndNoSmallOneWaitsForThem` and `TestANodeIsGivenNothingToLeadWhileItCatchesUpBySnapshot`. Half of the simulator's seeds ask for a shortcut at any backlog.
