# An import that can be run again

**Problem.** An import must survive an interruption without applying a row twice. Ids give that for ten minutes, and an
operator may come back the next morning, after the shops have been selling from the half that went in.

| Option | Why not, or why |
|---|---|
| Add each count under an id made from the file and line | Doubles every row once the ids are forgotten. |
| Set each count | Looks idempotent, but a second run brings back what was sold. |
| Set only where the count is zero | Cannot serve as a stock-take, and restocks whatever has sold out. |
| Set, with a progress file beside the CSV | If the cluster is rebuilt, the file says that rows are there which are not. |
| Set, with progress in the cluster, written ahead of the rows | Chosen. The record and the rows are lost together or not at all. |

After a kill, the rows that had been claimed and not confirmed are in doubt. Inside the id window their id settles
them. Outside it nothing can, so they fall back on the third option and are reported; that leaves only keys among them
that have sold out in the meantime. Closing that gap would need a mark on each key that outlives the window, which is a
large price for 400 million keys.

A sorted file would keep one range busy at a time, so blocks of 512 rows are taken from 128 places in turn.

**Speed: a miss.** The aim was a million rows a second. The first measurement, of four million rows into three nodes
that shared six cores of a busy machine, was 75,000 a second, at 17 µs of CPU for each row on each replica. In a profile
of the first seconds, 96% was apply: 44% putting rows into the cache and 29% asking Pebble for keys that it did not
have. Ids, the expected cost, were under 10%. The importer took 6 µs a row. Export ran at 610,000 rows a second.
