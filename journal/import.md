# An import sends blocks of rows, and records its progress in the cluster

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

`--again` at first dropped any record. So the advice to "run the same command again" made an interrupted stock-take start over,
and an independent audit saw it undo the sales on 11 rows of 11. It now drops only a finished record.

A token with a prefix could not write the record, which lies outside it. Keeping the record under the token's prefix would have made it depend on who imports, so
that a second person would start over. Instead the record's key ends with the start that the file's keys share, and a token may use it if its prefix covers that.

## Speed

The aim is a million rows a second. The first measurement, on six shared cores, was 75,000; export ran at 610,000. All
that follows is on three four-core VMs, one run each.

Sent as one `STOCK.SET` a row, 20 million rows went in at 475,000 a second. No one step was slow: every row had a call, a
reply, a place in an entry, a look-up, a place in the row cache, and a receipt larger than itself.

| Option | Why not, or why |
|---|---|
| Tune that path | It leaves a receipt for each row, which doubles the store for twenty minutes. |
| Build tables and ingest them | Perhaps the fastest. But it is a second way into a replica, and cannot respect the holds on keys that exist. Not built. |
| Many rows in a command, with no receipt | A retry would bring back what was sold in between. |
| Many rows in a command, with one receipt under the first key | Chosen: `StockLoad`. |

The difficulty with one receipt is a split, which parts the rows from it. So a load takes only the rows in its first
key's range, and its receipt says how many. Every copy goes to that key and gets that number, however the range has split
since; the sender goes on from there with a new load. A later run cuts the same blocks, is told the same numbers, and so
sends the same loads. The simulator sends loads, and checks each as a stock-take of every key in it.

That needs sorted rows, so the importer sorts the file, in runs that it merges. As a result a key with two counts is now
found before anything is sent.

| 20 million rows | A command a row (`f8a4f07`) | Loads (`e11a7f1`) |
|---|---|---|
| Rows a second, while sending | 475,000 | 1,480,000 |
| The whole command | 46.8 s | 18.0 s |
| CPU a row, on all three nodes | 25 µs | 5.7 µs |
| Written to one node's disk, a row | 195 bytes | 74 |
| The store afterwards | 464 MiB | 208 MiB |

Both were built with cgo, and the later runs without.

- **A stock-take of keys that exist** ran at only 636,000 a second, looking each key up. One scan for a block's rows made
  it as fast as new keys: 1,240,000 against 1,270,000. The scan is bounded, since a block's keys may lie far apart.
- **The order of sending.** Blocks were taken from 128 places in turn, so each flush overlapped the whole store. For 400
  million rows a node wrote 38 to 46 GB, and was compacting for a minute and a half or more afterwards. Waves of 16 neighbouring
  places write 32 to 34 GB. We had guessed that they would leave no backlog. They leave about a minute's worth.
- **Nothing bounded that backlog.** Pebble stalls writes when level 0 is deep, and an import makes it wide. A node now
  refuses loads while level 0 has more than 512 tables.
- **The last run was the slowest.** 400 million rows went in at 1,650,000 a second (`e11a7f1`), 1,580,000 (with waves) and
  1,030,000 (`fe77cb6`). In the last, two nodes spent up to half as much CPU again on the same bytes and the third did not, which
  points to their hosts. But followers and compactions had also begun to give way to other work, and one node reached the
  limit above. We did not separate these.

On a node, about half of the CPU now goes on flushes and compactions.

## The whole command

That left 870,000 rows a second for 400 million, and 690,000 for a shuffled file. Time went in three places: before the first row
was sent, on rewriting rows in the store, and on cache misses. These figures are from single runs on twelve shared cores, with the data in memory.

**Before the first row.** One goroutine parsed the file and one merged it. Now the file is cut into pieces between rows, which
counting quotes is enough to find, and the merge into parts of the key order. 20 million shuffled rows were ready after 3.8 s and
not 10.0, or after 6.2 s on four cores. We kept `encoding/csv`, and a plain sort: neither has a third of what is left.
The import also waited 3 to 4 s for leaders to even out. That moves no data, so it now waits only for replicas.

**Rewriting.** Rows that arrive in order should be compacted once, and their tables then moved down whole. With 120 million rows,
not one table was moved. The cause was the import's own record of progress: it sorts after the rows and is in every flush, so each
flush's last table ran on to it, over all the keys still to come. Tables now end before `~larch/`.

| One node | Rows | Moved to the last level | Rewritten into it | CPU a row |
|---|---|---|---|---|
| As it was | 120 million | nothing | 778 MB | 2.2 µs |
| Tables end before the record | 80 million | 191 MB | 255 MB | 2.2 µs |
| And four places at once, not sixteen | 80 million | 253 MB | 251 MB | 1.7 µs |
| The same, twice | 50 million | 174 and 64 MB | 120 and 145 MB | 1.7 and 1.7 µs |
| Two places | 50 million | 80 MB | 21 MB | 1.5 µs |

Each run ended with a different backlog, so the last column flatters them all, and unequally. We kept four places, which leaves a
larger cluster something to do in parallel.

**Cache misses.** Dropping each loaded key from the row cache took 18% of a node's CPU. Finding 32 buckets first and then
visiting them costs 87 ns a key, not 214 to 268. Touching them in between made it 71, but needed `unsafe`.

| Not done | Why |
|---|---|
| Commit one batch at a time, since concurrent inserts share the memtable's cache lines | 11 and 18% less CPU with four places, 4% more with two, and never faster. |
| End flushed tables at every range, so that none is ever rewritten | Flushed tables take 15 to 18 bytes a row, and keep their filters. One rewriting is worth having. |
| Ingest tables | As above, and each would have to wait for a flush, to keep what survives a crash a prefix. |

[The figures afterwards](earlier-figures.md#imports) meet the aim, with the data in memory. For 20 million rows, nearly all of the gain is from
before the first row. The nodes spent 5.5 to 6.8 µs on a row where they had spent 6.2 and 8.1, which is within this machine's noise;
on the shared cores it had been 4.7 to 6.1 against 7.2 to 7.9. For 400 million they spent 5.5 µs, and took 278 s (299 on the shared cores). The earlier
build was not run at that size here, and a shuffled file not beyond 20 million rows.
