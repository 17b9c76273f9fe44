# What the fixes since d5ea168d cost

The two builds took turns three times on an otherwise idle VM with 32 AMD EPYC cores. Each run had new data, three nodes of four cores, and the shop's uneven traffic by the Go client:

```sh
larch bench --local --profile larchmont --keys 10000000 --fill none --id-window 24h --warmup 4s --duration 8s --rate 400000
```

| | CPU µs a command | p99 of reads, ms | p99 of writes, ms | Look-ups that missed the buffer pool |
|---|---|---|---|---|
| `d5ea168d` | 15.9, 14.9, 15.2 | 8.8, 7.4, 6.6 | 12.2, 9.4, 12.0 | 4 to 5% |
| `620ed7ab` | 16.7, 17.4, 15.5 | 7.7, 7.3, 7.6 | 8.5, 11.1, 10.8 | 18% |
| `d5ea168d`, in a second series | 15.4, 15.4, 15.7 | 7.3, 5.7, 6.9 | 7.8, 10.4, 19.7 | 4 to 5% |
| `66ab292f`, likewise | 15.5, 15.6, 15.1 | 7.4, 7.5, 7.8 | 11.3, 8.0, 12.5 | 18% |
| `d5ea168d`, in a third series | 13.8, 15.3, 13.1 | 7.5, 7.7, 8.1 | 10.9, 16.8, 15.0 | 4 to 5% |
| `3740f1d1`, likewise | 16.0, 16.4, 16.0 | 7.7, 7.7, 7.4 | 17.5, 10.4, 15.6 | 18% |

All held the rate in every run, and none of six million answers a run was wrong. By the medians the fixes cost 10%, 1% and 16% of a node's CPU in the three series.
The closing release of 350,000 holds, which runs flat out, fell from between 738,000 and 976,000 a second to between 468,000 and 530,000.
The likely cause is that followers execute every entry again, and so look up its rows. That should cost more where the rows do not fit in memory.

Each run of the third series then timed the Go client's carts on a new `larch dev`, by `checkouts -rates 16000,32000,48000 -duration 5s`. Every count was right.

| Carts a second | Reserve's p50 in ms, `d5ea168d` | `3740f1d1` | Its p99, `d5ea168d` | `3740f1d1` |
|--:|---|---|---|---|
| 16,000 | 5.1, 5.5, 4.9 | 6.5, 6.3, 5.6 | 15, 16, 21 | 35, 25, 15 |
| 32,000 | 8.3, 9.0, 8.5 | 18.0, 20.0, 14.8 | 19, 27, 38 | 42, 124, 34 |
| 48,000 | 15, 18, 16 | 122, 45, 71 | 61, 62, 60 | 787, 126, 418 |

So carts are about twice as slow at 32,000 a second. At 48,000 the new build fell behind in its first run.

Not measured: the highest rate that holds, the forty minutes, and the fixes after `3740f1d1`. The Redis port was tried only on a busy machine, where one connection's
pipelines of 1,000 `INCR`s fell from between 42,000 and 113,000 a second to between 22,000 and 26,000, since each now [waits for its end](bugs/pipelines-are-resent.md).
So do pipelines of `SET`s: in one run each of `redis-benchmark -c 1 -P 100`, they fell from 110,000 a second to 20,000, and with values of 4 KiB from 11,100 to 470. [A way round that wait](bugs/guard-refuses-loads.md) let a resend undo a write, and was undone.
