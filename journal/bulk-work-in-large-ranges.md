# With a range for each store, backups and rebuilds are faster, and imports are up to a fifth slower

## The problem

A rule that keeps a store together makes ranges up to eighty times larger. No bulk work should be over a tenth slower for that than in 1b15e70e, and none had been measured.
One regression was known: an import sent to four places half a million rows apart, which now lay in one range, and one core applies a range's entries.

## The measurement

`compare/bulk.py` ran each build three times, in turn, on a quiet 32-core AMD EPYC VM. Only the new build has the rule. Two sizes ran side by side on one disk, each with three nodes
of four cores and four cores for the tools. The new build had changes 1 to 3 below, and the table of recent keys. Times are in seconds.

| Four stores | 1b15e70e | New | Medians |
|---|---|---|--:|
| Import, 16 million rows | 9.4, 7.4, 7.4 | 8.9, 8.7, 8.8 | **+19%** |
| Import, 80 million | 43.1, 38.5, 34.8 | 42.7, 39.9, 41.3 | +7% |
| New counts, 16 million | 10.2, 7.7, 9.0 | 10.6, 10.3, 11.3 | **+18%** |
| Export, 16 million | 18.2, 15.8, 15.1 | 18.9, 16.6, 18.5 | **+17%**, before change 4 |
| Backup, 16 million | 2.5, 2.6, 2.2 | 2.1, 1.8, 2.0 | −20% |
| Backup, 80 million | 6.5, 6.3, 6.5 | 1.5, 2.1, 1.6 | −75% |
| Restore, 16 million | 8.0, 7.7, 7.0 | 6.9, 6.8, 7.0 | −10% |
| Rebuilding a node, 100 MiB | 6.4, 6.6, 6.3 | 5.9, 5.5, 5.4 | −14% |
| The same with a history, 290 MiB | 7.1, 6.9, 6.8 | 5.8, 5.8, 6.1 | −16% |
| The same, 500 MiB of rows | 10.9, 9.1, 9.1 | 7.3, 7.3, 6.9 | −20% |

About five seconds of a rebuild or a restore do not depend on its size, so those rows say little of the cost of a byte. Stores of the full 40 million rows were not measured.

## What was changed

1. **An import's four places are a quarter of its file apart.** Its record counts blocks in the order of their sending, so it now names that order. A record without the mark goes on in the old one.
   So does an import into a cluster of format 10, whose nodes may still accept an older tool. Alone, this order had taken the benchmark's load of 900 million rows [from 651 s to 338](carts-at-full-size.md#what-we-got-wrong).
2. **A table of loads is sorted by its blocks.** A first load's saves went from 167 to 114 ns a row.
3. **A load copies less for each row**, and no longer has 200 KB on its stack. Executing went from 440 to 382 ns a row.
4. **An export reads ahead, and collects less often.** A scan asks for a range's next page only when the last has been used up. With small ranges it read other ranges meanwhile.
   On a crowded machine, 4 million rows took 7.8 and 7.5 s before, 6.1 and 6.0 with a goroutine that reads ahead, and 4.0 and 4.1 with fewer collections too. That was not repeated on the quiet one.

The figures of 2 and 3 are single runs of `BenchmarkImport`, on one core of a busy Xeon VM.

## What stands in the way

An import's nodes took 9 to 12% more CPU than in 1b15e70e, by the medians. One replica's benchmark puts that in merges. A range's oldest run is rewritten whenever the others are a quarter of it,
and an import's runs are merged with each other although they have different keys.

| `BenchmarkImport`, ns a row in merges | New rows | New counts |
|---|--:|--:|
| A range of half a million rows | 29 | 312 |
| 10 million | 235 | 862 |
| 10 million, with the table of recent keys | 117 | 624 |

The remedy is to merge a tree's newest rows with only those files of the oldest run that they overlap. A compaction's inputs are now always adjacent layers, so that was not built.
It would help only an idle cluster, since live traffic puts scattered keys in every run.

## What we got wrong

- We tried a wider fan-in for rows that nobody looks up. It changed nothing: every write looks up its first key, so a tree that is being loaded counts as searched, and merges in twos.
- We expected to keep whole files that overlap no other. Senders overtake each other, so nearly every file overlaps its neighbours by a block.
