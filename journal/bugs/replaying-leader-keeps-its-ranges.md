# A node that was elected while it replayed the endings of carts kept those ranges (open)

**Found by** an independent review of catching up, on real processes. 377cd68f has it too. No answer was wrong.

**How it showed.** A node returned after 5,000 long carts had been committed, and another was killed 2 s later. Five ranges of 20 elected the first, and answered nothing for 28 s, though the third node had applied everything.

**Cause.** A leader passed a range on only for a backlog of 256 KiB. An ending is a small entry and much work, and the node's ranges share its appliers.

**Tried and undone.** In [this patch](../patches/yield-after-a-second.patch), a leader whose first entry is committed, and still not applied after a second, passes the range on whatever the size of its backlog.
That mended the test below. But with syncs of 1.3 s everywhere and one disk hung, three ranges had no sound leader after 78 s: `TestADiskThatHangsAmongSlowOnesGivesUpItsRanges`.
By reading, the second had passed in waiting for the leader's own sync. It should count from when the entry is both committed and synced, which is untried.

**Test.** `TestKnownIssueARangeStaysWithAReplicaWhoseSmallBacklogTakesLong` is expected to fail.

**Seen beside it, and open.** A split that lies in the backlog has no majority for its new range until the replay reaches it, if another node dies meanwhile. That took 36 and 78 s.
