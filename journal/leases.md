# Reads are confirmed by a majority, not served under a lease

**Problem.** Every read waits for a round trip to a follower ([reads](reads.md)). A leader with a lease would not.

**Built.** `2f56967`, reverted by `c8bc6f5`; `LARCH_TRY=lease`. One answered round vouches for all of a node's reads
for 500 ms. That is not a correct lease, only a bound on what one could save.

Three nodes of four cores, 500 ranges, 2 million keys; three alternating runs of 5 s on a quiet machine, all of
`f6dc976`. No answer was wrong.

| | Rate | Read p99, ms | Write p99, ms | CPU µs |
|---|--:|--:|--:|--:|
| Confirmed | 30,000 | 5.3, 5.4, 5.3 | 6.8, 6.8, 6.5 | 59, 60, 74 |
| Lease | 30,000 | 2.7, 2.8, 2.8 | 6.7, 6.7, 6.7 | 59, 63, 64 |
| Confirmed | 600,000 | 8.1, 7.8, 10.4 | 13.3, 14.8, 18.2 | 14.8, 14.5, 15.8 |
| Lease | 600,000 | 5.6, 5.3, 5.1 | 15.9, 15.4, 15.0 | 15.2, 14.5, 14.4 |

The median read fell from 3.3 ms to 1.4 at the thin rate, and from 3.5 to 2.0 at the high one. The CPU saved is within
the noise, and it is the writes' p99 that limits the rate, so a lease would not raise that either.

**Choice.** Confirmed reads. A lease is safe only while the leader's clock runs. If its VM is suspended and its
monotonic clock stops too, the others elect a leader and sell the last unit; the old one wakes with its lease
apparently unspent, and says that the unit is there. Nothing on that machine can tell. Two milliseconds do not pay for it.
