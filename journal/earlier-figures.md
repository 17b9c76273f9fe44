# Earlier figures, and the builds behind them, are kept in the journal

The pages on scale, imports and placement say only that a figure is from an earlier build. This entry says which, and keeps the runs that those pages no longer show.

## The builds behind the page on scale

| [Scale](../docs/scale.md) | Commit |
|---|---|
| 120 nodes: the ten minutes, the sale and faults, and the higher rates | `3ac66b5`, nine small commits before `7c40c94` |
| 3, 12 and 48 nodes, side by side | `3ac66b5` |
| 48 nodes again, beside a TCP echo | `7c40c94` |
| 1,008 nodes | `7c40c94` |
| 20,000 ranges on three nodes | `7c40c94` |

One run on `6ae6f15` was not repeated. In it **120 nodes on twelve VMs**, with 20,000 ranges, served a sale at 30,000 commands a second while ten were killed, ten frozen, and a zone of forty
killed. The slowest command took 1.8 s, none of 3.8 million answers was wrong, and `larch verify` was clean.

## More data than memory

[The shop](../docs/performance.md#the-shop) has since been run with 900 million rows a node. What follows is from earlier commits, before rows were packed: three [four-core VMs](../docs/scale.md#the-machines) with `--memory 1GiB`, and 500 ranges of 400 million stock rows: 13.6 GB a node as Larch counts it, 9 GB as
CSV. To one such cluster we then added ten million random values of 1,000 bytes, which made 640 replicas and 23.7 GB a node.
Each figure is from one run, and [the journal](density.md) says what broke on the way.

| | Stock rows | Random values |
|---|---|---|
| On disk, a row | 10.5 bytes | about 1,030, for 1,011 of key and value |
| Loaded, a second | 1.0 to 1.6 million, by [import](../docs/import.md#speed) | 18,000, by `SET` in scattered order, with a small page cache |
| Written to disk, log included | 80 to 85 bytes a row: 2.4 times the size as counted, 8 times the size on disk | 6 to 8 times their size |

| With both | |
|---|---|
| From a start after `kill -9` until `/readyz` | 0.4 to 1.6 s; once, with the stock alone, 2.6 s |
| An emptied node, until `larch status --wait` succeeds | 238 s for 14.4 GB on disk, with no traffic and one core of the receiver. Its checksums were not compared afterwards. |
| `GET` of a random value, from disk | 32,000 a second from 256 callers; p50 7 ms, p99 23 ms. From 16: p50 3.6 ms, p99 8.6 ms |

While they took the values, two nodes grew to 1.2 GiB. We could repeat that only with a node that is much slower than the others,
and such a node now stays within its budget. Its leaders still went up to 4% over theirs: see [the journal](slow-node.md).

**Commands that miss the cache.** This is checkout traffic over all 400 million keys, in trials of 10 to 12 seconds. Each
cell is the highest rate offered that the nodes kept up with, the p99 of its writes, and its CPU a command. No answer was wrong,
and `larch verify` was clean after the second row.

| The store's 4 GB are | Skewed keys | Uniform keys | Ratio |
|---|---|---|---|
| In the page cache (just before `0fae9cc`) | 200,000/s, 170 ms, 38 µs; no more was offered | 80,000/s, 66 ms, 88 µs | 0.4 |
| In the page cache (`fe77cb6`) | 150,000/s, 170 ms, 44 µs | 90,000/s, 163 ms, 87 µs | 0.6 |
| On disk (`ef2c0ce`, with the values) | 50,000/s, 130 ms, 105 µs | 35,000/s, 167 ms, 170 µs | 0.7 |

For the last row and the `GET`s, another process held 13.5 GiB, which left the page cache 1 GB; a node then made 10,000 to
15,000 disk reads a second, though we cannot say what the VM's host had cached. Measured from outside, the nodes' VMs were 84 to
95% busy when the second row's rates were exceeded, and 60 to 98% during imports.

Read these with care:

- **None of those rates holds a p99 of 20 ms.** Only one trial did: 50,000 uniform commands a second, in the first row.
- The skewed rate is low too, since a row cache of three million rows misses often even then. The ratios are to that, and
  not to [the rate with everything in memory](../docs/performance.md). The steps between rates were up to a factor of two.
- The data is 13 times `--memory` as counted, but four times on disk.
- The trials are too short to show the steady cost of compacting scattered writes.

```sh
awk 'BEGIN { per = 444445; for (i = 0; i < 400000000; i++)
  printf "big/s%03d/p%08d,%d\n", i / per, i % per, rand() < 0.05 ? 0 : 20 + rand() * 200 }' > big.csv
larch import big.csv --ranges 500
common="--catalogue big --keys 400000000 --reuse --audit written --duration 12s --warmup 3s"
larch bench $common --rate 100000,150000,200000,250000
larch bench $common --rate 50000,70000,90000,110000 --profile uniform
```

## Imports

[The figures for imports](../docs/import.md#speed) are from `7c40c94`. An earlier build, run in between, took 16.5 s for 20 million rows in order and 27.3 s shuffled. On separate VMs with disks that build was slower than
on the one machine, by 6 to 14%: 1,050,000 and 690,000 rows a second, and 870,000 for 400 million. `7c40c94` was not timed there.

## Splits and a new node

One run of an earlier version on a shared machine, with data in memory: three nodes, 500 ranges, 2 million keys, 60,000 commands/s.

| Event | Result |
|---|---|
| 40 splits in ten seconds | No error. The slowest command of each second took 12 to 20 ms, once 30; without splits, 10 to 17. |
| A fourth node joins | It took on about 1.3 ranges a second, with the p99 at 6 to 12 ms. In its first second the write p99 was 32 ms and one command took 212 ms; one later second had a p99 of 75 ms, which we did not explain. |
