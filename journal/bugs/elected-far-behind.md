# A replica that was far behind with applying kept a leadership

**How it showed.** A node returns after an absence, and has the log within seconds, but needs [far longer to apply it](../faults-with-carts.md#catching-up-takes-long). If another node died meanwhile,
Raft elected the returned one for about half of that node's ranges. Those answered nothing until it had applied everything, though a current replica was at hand. No answer was wrong.

**Found by.** Reading, after the stalls of growth had turned out to have the same cause. The simulator then showed it.

**Cause.** An election compares logs, and nothing told one replica how much another had applied.

**Fix.** A vote says how much its voter has yet to apply. A new leader with 256 KiB or more passes the range to a voter that has under half as much. Each such transfer halves the backlog, so none can go round.
A later turn at the election would not have been enough, since the replica that is behind can have the longest log.

**Cost.** One more election in such a range. It has not been timed on real nodes.

**Test.** `TestARangeIsNotLeftWithAReplicaThatIsFarBehindWithApplying`.
