# Ids keep their generations and filters, since a plain layout is too slow

**Problem.** [The layout of ids](ids-and-time.md) was chosen on arithmetic and micro-benchmarks. Does a whole cluster
need it?

**Built.** `b71b5bb`, reverted by `52caf78`. With `LARCH_TRY=ids-beside` each receipt lies next to its key's row, and
every look-up of an id or a token that is not among the unsaved ones reads Pebble. `ids-flat` is the same with the
receipts under a prefix of their own. Neither ever deletes a receipt, which flatters them.

Three nodes of four cores, 500 ranges, 2 million keys; three alternating runs of 5 s on a quiet machine, all of
`f6dc976`. No answer was wrong.

| | Rate | Read p99, ms | Write p99, ms | CPU µs |
|---|--:|--:|--:|--:|
| Shelves and filters | 30,000 | 5.3, 5.4, 5.3 | 6.8, 6.8, 6.5 | 59, 60, 74 |
| Beside the rows | 30,000 | 5.8, 5.8, 6.0 | 7.6, 7.3, 7.6 | 73, 70, 73 |
| Flat, one run | 30,000 | 5.7 | 7.3 | 77 |
| Shelves and filters | 600,000 | 8.1, 7.8, 10.4 | 13.3, 14.8, 18.2 | 14.8, 14.5, 15.8 |
| Beside the rows | 600,000 | 32, 34, 37 | 135, 219, 330 | 19.4, 19.5, 19.9 |
| Flat, one run | 600,000 | 47 | 1,655 | 20.8 |

Neither plain layout kept up with 600,000/s, even with only seconds' worth of ids stored. Loading took 8 or 9 s in
place of 2 or 3.

**Choice.** Shelves and filters stay. Of the trade-offs measured in this series, only this one decides the rate.

**Superseded.** Ids now lie in [a tree of each range's own](rows-in-files.md), whose merges drop them by date. The shelves and their filters are gone.
