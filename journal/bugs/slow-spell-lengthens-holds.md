# A hold that was granted as slow disks recovered ran seconds late

**How it showed.** In an independent check, one node was dead and another's syncs took up to 0.8 s. A hold of 500 ms that was granted just after that ended
was still held 7 s later, on a healthy cluster.

**Found by.** The promise check.

**Cause.** The fix of [late-commit-forgets-id](late-commit-forgets-id.md). A slow range gives an entry a margin of twice the last wait, up to 10 s, and
a hold kept all of it, however soon its entry took effect.

**Fix.** A margin of over 500 ms is only lent. The leader measures the entry's wait, and its next entry *refunds* the rest. Followers
keep the refunds too, in case they come to lead. A hold names the entry that last timed it, so a refund cannot undo another entry's extension.

**Test.** Scenario `hold-after-slow-disks`, which failed before; mutants `long-margin-kept` and `whole-margin-refunded`;
`TestARefundLeavesWhatAnotherEntryNeeds`; and `TestReplicasAgreeWithAModel` now draws refunds. In the run of the promise check that found it, no hold that is granted after a slow spell is late any more.

**Cost.** On a slow range each hold is written twice. There is a new kind of entry, and such a hold has a few more bytes; both are changes of the disk format.

**Not tried.** A lower bound on margins. A range whose entries wait for longer than that would lose time, and every live hold would be late by the loss.

**What was left.** A refund was lost if the key went to a child first, if the hold was extended first, or if the next leader had restarted meanwhile. [The state now keeps the loans](lost-refund.md).
