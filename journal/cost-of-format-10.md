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

All held the rate in every run, and none of six million answers a run was wrong. By the medians the earlier fixes cost 10% of a node's CPU, though the runs overlap. With the later ones no cost shows at this rate.
The closing release of 350,000 holds, which runs flat out, fell from between 834,000 and 976,000 a second to between 468,000 and 530,000.
The likely cause is that followers execute every entry again, and so look up its rows. That should cost more where the rows do not fit in memory.

Not measured: the highest rate that holds, the forty minutes, and the fixes after `66ab292f`. The Redis port was tried only on a busy machine, where one connection's
pipelines of 1,000 `INCR`s fell from between 42,000 and 113,000 a second to between 22,000 and 26,000, since each now [waits for its end](bug-pipelines-are-resent.md).
So do pipelines of `SET`s: in one run each of `redis-benchmark -c 1 -P 100`, they fell from 110,000 a second to 20,000, and with values of 4 KiB from 11,100 to 470.
