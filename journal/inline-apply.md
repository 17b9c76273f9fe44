# Entries are applied on a pool of their own, for isolation and not for speed

**Problem.** Committed entries pass to a second pool of workers, and their results pass back. Is that worth two queues?

**Built.** `7e5ff4d`, reverted by `8bca643`; `LARCH_TRY=inline`. The worker that steps a range applies its entries
before the range can step again, and followers do not let entries gather. The log still syncs on its own goroutine, and
reads that miss the cache still use the pool.

Three nodes of four cores, 500 ranges, 2 million keys; three alternating runs of 5 s on a quiet machine, all of
`f6dc976`. No answer was wrong.

| | Rate | Read p99, ms | Write p99, ms | CPU µs |
|---|--:|--:|--:|--:|
| Pool | 30,000 | 5.3, 5.4, 5.3 | 6.8, 6.8, 6.5 | 59, 60, 74 |
| Inline | 30,000 | 5.3, 5.3, 5.3 | 6.6, 6.6, 6.6 | 68, 62, 64 |
| Pool | 600,000 | 8.1, 7.8, 10.4 | 13.3, 14.8, 18.2 | 14.8, 14.5, 15.8 |
| Inline | 600,000 | 8.3, 8.3, 7.7 | 15.4, 15.3, 14.4 | 15.3, 15.4, 15.5 |

**Result.** No difference that three runs can show. With every row in memory, applying never waits, so it matters
little who does it.

**Choice.** The pool stays, for isolation and not for speed: inline, a few ranges waiting for the disk would occupy every
step worker, and the node's other ranges could neither commit nor vote. That is reasoning; these runs had no slow disk.
