# A node that was elected while it replayed the endings of carts kept those ranges

**Found by** an independent review of catching up, on real processes. 377cd68f has it too. No answer was wrong.

**How it showed.** A node returned after 5,000 long carts had been committed, and another was killed 2 s later. Five ranges of 20 elected the first, and answered nothing for 28 s, though the third node had applied everything.

**Cause.** A leader passed a range on only for a backlog of 256 KiB. An ending is a small entry and much work, and the node's ranges share its appliers.

**Fix.** A leader whose first entry is committed, and still not applied after a second, passes the range on whatever the size of its backlog. The voter must have had under half of that backlog, so the leadership cannot go round.
Size alone cannot tell, and to yield at once for any backlog would add a transfer to most elections on a busy cluster.

**Test.** `TestARangeIsNotLeftWithAReplicaWhoseSmallBacklogTakesLong`.

**Seen beside it, and open.** A split that lies in the backlog has no majority for its new range until the replay reaches it, if another node dies meanwhile. That took 36 and 78 s.
