# A node that left just after a burst of writes needed snapshots

**How it showed.** In the simulator, a node missed 200 ms of writes, and was sent a snapshot of each of six ranges.

**Found by.** A reading of the janitor.

**Cause.** The log was over its budget for older entries, which awaited their save. Once they were durable, each range was trimmed to its durable index, whatever an absent follower lacked.

**Fix.** A range first gives up the entries that no follower lacks. It goes further only if it is then still in the way.

**Test.** `TestAShortAbsenceAfterABurstNeedsNoSnapshot`.
