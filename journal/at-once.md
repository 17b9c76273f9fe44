# A busy node waits briefly before it syncs and proposes

**Problem.** The log waits 0.5 ms from one sync to the next, and on a busy node writes gather for up to 4 ms before
they are proposed. Both add latency on purpose. [When a connection writes](send-policy.md) has the wire's side.

**Built.** `f6dc976`, reverted by `775dcee`; `LARCH_TRY=sync-at-once`. On that commit, `--tune write-gap=0s` opens the gate as well.

Three nodes of four cores, 500 ranges, 2 million keys; three alternating runs of 5 s on a quiet machine, all of
`f6dc976`. No answer was wrong. A sync took 0.1 to 0.2 ms on machines of this kind.

| | Rate | Read p99, ms | Write p99, ms | CPU µs |
|---|--:|--:|--:|--:|
| Both delays | 30,000 | 5.3, 5.4, 5.3 | 6.8, 6.8, 6.5 | 59, 60, 74 |
| Sync at once | 30,000 | 4.8, 4.8, 4.8 | 5.3, 5.2, 5.2 | 77, 74, 78 |
| Both at once | 30,000 | 4.9, 4.8, 4.8 | 5.6, 5.4, 5.5 | 83, 81, 85 |
| Both delays | 600,000 | 8.1, 7.8, 10.4 | 13.3, 14.8, 18.2 | 14.8, 14.5, 15.8 |
| Sync at once | 600,000 | 9.0, 9.2, 8.1 | 16.3, 15.5, 14.3 | 15.6, 15.7, 15.2 |
| Both at once | 600,000 | 11.1, 13.8, 8.9 | 17.0, 24.2, 13.7 | 16.5, 16.8, 16.4 |

At the thin rate the delays add 0.9 ms to the median write, 4.3 against 3.4, and save about a quarter of the CPU. At
the high one they save a tenth, and the tail is no worse. Without them the write p99 is still over 5 ms, so removing
them would not meet the goal of 3.

**Choice.** Both stay: a large fleet runs thin, and there CPU is what it pays for.

**Later.** Most of those 5 ms were the wire's. Now a node that is [not busy](send-policy.md#third-version-only-when-busy) neither
holds its writes nor spaces its syncs, and the gate stays open until it has reason to shut for a whole millisecond.

**Superseded.** Both delays were replaced by [rounds](rounds.md).
