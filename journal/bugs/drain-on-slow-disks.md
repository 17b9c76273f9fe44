# No leadership could be transferred while every disk was slow

**How it showed.** With each sync taking 250 ms on all nodes, the cluster served, but a drain never ended.

**Found by.** An independent attack on the fixes for slow disks.

**Cause.** A transferee had 200 ms to sync a last entry, and each try made a new one. Given longer, it still lost: the old leader heard of the new term before the
transferee's request for a vote had been synced, stood again at once, and won.

**Fix.** If the leader's own disk has not synced that entry after 100 ms, the transfer has the second that a slow node's has. And a leader that is deposed by such a
transfer leaves the election three times as long as the transfer took.

**Test.** `TestATransferEndsThoughEveryDiskIsSlow`, which fails without either part.

**Cost.** On such disks a transfer can hold a range's writes for a second, and its election for a few more. Where every sync took a second or more, [a drain still did not end](drain-on-stalled-disks.md).

**Tried and failed.** The longer limit alone, as above.
