# A hold that was granted on slow disks could keep a margin that it did not need

**How it showed.** A range's entries took over a quarter of a second, so a new hold was lent [a long margin](slow-spell-lengthens-holds.md). Before the next entry had refunded it,
the hold was extended or went to a child, or a leader was elected that had just restarted. The hold was late by up to twice what the range's entries had been taking, and at most 10 s.

**Found by.** Mending that bug.

**Cause.** Only the processes that had applied the entry remembered the loan. And a refund named one entry, so any other that had timed the hold made it void.

**Fix.** A range's state lists its *pending* entries, with the holds that each has made or extended (`apply/pending.go`). The list goes through saves, snapshots and splits. Each stamp says up to which entry all have
taken effect, and how long ago. The state then refunds those itself, and a hold lasts until the latest that any of its reserve and extensions needs. Entries no longer carry refunds or names.

**Test.** Scenario `refund-is-not-lost`, each of whose three stories failed before; `TestAHoldThatIsExtendedBeforeItsRefundGetsBoth`; `TestReplicasAgreeWithAModel`.
`TestHoldsAndIDsCountFromTheLastReadThatMissedThem` requires, under stalls, splits and restarts, that nothing ends early.
The old expected failure could never have passed: the scenarios' `extend` ignored its `ttl`, and asked for an hour.

**Cost.** The disk format is 8. About seven more bytes in each entry. Each replica copies the key and name of every reserve and extension, and saves those of the last few entries with the range's state.
In `BenchmarkApply` that is one or two more allocations for a command; any change in its time was within the noise of a busy machine.

**Tried and failed.** Lending nothing: margins of at most 500 ms, with the rest of each wait [regained](hiccups-add-up-in-holds.md). A hold is then postponed by time that was lost after it had taken effect,
and with syncs of 0.9 s it was shown 2.2 s late, though nothing else had gone wrong.

**What is left.** The list is bounded. If over 1 MiB of holds wait in one range, which is about a thousand with keys of 1 KB, [they lose their refund](outage-stops-time.md).
