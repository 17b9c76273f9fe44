# A node that replayed the endings of long carts took twice its memory

**Found by** an independent review of [the change that kept the history](../keeping-within-memory.md) while compactions are behind.

**How it showed.** A node of 256 MiB was stopped while 5,000 carts of 256 lines were committed. As it caught up, it reached 117 to 187% of its memory, and 210% with syncs of 30 ms.

**Cause.** A follower's only brake was to drop appends, and it counted those by their bytes in the log. An ending has about 150 there, and adds 80 KB of history. So all were taken before the journal had grown,
and nothing held up applying them. Until then, dropping the history had hidden that. We had taken a follower for bounded, since it refuses entries at the limit.

**Fix.** While the store is stalled, an applier that has just applied an entry which its node did not admit runs one compaction itself. That puts the largest tree's runs in a file, and reads no other.
The peaks were then 93%, and 99% with the slow syncs. The replay took as long as before, about 39 s with those.

**Rejected.** To suspend the applier until the compactions have caught up. Entries that are held for the leader's save are applied from the middle of many kinds of job, and each would have had to be safe to run twice.
An applier that only waits could also wait for ever, where the disk has no room for a compaction. One that compacts finds that out, and goes on.

**Cost.** That range's reads, and its worker, wait for the file and its syncs. The bound does not hold on a disk that has no room for the file.

**Test.** `TestAFollowerThatReplaysEndingsEmptiesItsJournalAsItGoes`.
