# The history stays in order of key, and each change goes to one file

## The problem

An independent review found that the history cost a replica 14 µs and 1,178 bytes for each cart, in 10 changes that were sorted, packed and merged again and again.
At 30,000 carts a second an hour would take 127 GB on each node. We aimed at a fifth of the bytes, by appending changes in order of time. **We missed that aim, and kept the order of keys.**
A cart now takes 497 bytes. In a benchmark of the history alone it takes 8.3 to 8.8 µs, where it took 12.7 to 12.8 with the packed cart record and none of the changes below.

## The roofline

A cart has three changes of its record, which has a random name of 16 bytes and 3.5 keys. It has seven changes of lines, and comes with 0.9 other writes.
If each write named its cart and its keys once, and nothing else had any entropy, that would be about 170 bytes. Appending and writing those twice would take about 2 µs. Both are estimates.

We took five seconds of real changes from the state machine, with packed records, and stored them in several ways. Blocks in order of time had 64 KB, and pages in order of key 8 KB.

| Order | Compressor | Bytes a cart | µs to compress |
|---|---|--:|--:|
| Time | none, but for keys' prefixes | 893 | |
| Time | s2 | 381 | 1.2 |
| Time | zstd, fastest | 295 | 4.0 |
| **Key** | **none, but for the page's own packing** | **548** | |
| Key | s2 | 487 | 0.6 |
| Key | Huffman | 490 | 2.3 |
| Key | zstd, fastest | 463 | 3.2 |

So no design reached 235 bytes, even without an index. A filter or an index of keys would add an estimated 20 to 50.

## Why not in order of time

Every reader needs the order of keys. A cursor is a key and a time, which is what lets it outlast splits and merges. An export rewinds each page of rows by the changes of those keys.
An undo's addition reads one key's history while the range's writes wait. A store's hour has 49 million changes. These options were thought through, and none was built:

| Option | Why not |
|---|---|
| Blocks with filters | They serve one key. But each page of a sweep or an export would read all the blocks since its start, so the whole is quadratic. |
| Blocks with a sorted index | The sort remains, and each change that is read costs a block of its own. It would take about 340 to 430 bytes. |
| Blocks that are sorted when somebody reads them | It is the cheapest to write, at an estimated 2.5 µs and 400 bytes. It needs a cache, filters as well, and its own splits, merges, snapshots and checksums. A backup that follows would have every leader sort everything. |
| A table of names in each file | It saves an estimated 120 bytes, but every change that is read, by checksums and snapshots too, needs a read of its own. |

The third is the one to build if 5 µs a cart come to matter more than that much new machinery.

## What was built

1. **A label is split at its last slash.** A cart's name has slashes, so it did not pack as an id does, and each line stored all 48 characters. The folder now lies in the change's body, where
   a page stores it once. This needs format 11, and no change of the pages.
2. **A change goes to one file.** The history waits in the journal for 3 MiB, and files are merged only once a range has about a thousand.
3. **A merge of many runs chooses its prefix as it goes.** `cart/` and `gtin/` share only the store's prefix, so the eight bytes by which keys are compared nearly always tied.

`BenchmarkHistoryOfCarts` took one store through 900 s at 1,300 carts a second. The five builds ran side by side on a 32-core AMD EPYC VM, twice; a third run was cut off by its time limit.
All have the packed cart record, without which a cart took 1,059 bytes. Times are for packing, saving, merging and flushing, without syncs.

| Build | Bytes kept | Bytes written | µs a cart |
|---|--:|--:|--:|
| None of the three | 708 | 1,426 | 12.8, 12.7 |
| Only 1 | 495 | 1,360 | 12.1, 12.1 |
| Only 2 | 711 | 1,214 | 9.8, 10.0 |
| Only 3 | 708 | 1,426 | 12.2, 11.9 |
| All | 497 | 1,001 | 8.8, 8.3 |

The second has a price. These are single runs of a whole hour on a busier machine, with carts that ended within 8 s:

| | Runs | µs a cart | Bytes kept | One key's history, ms | A page of the whole hour, ms |
|---|--:|--:|--:|--:|--:|
| Only 1 | 251 | 12.7 | 430 | 4.4 | 9.9 |
| All | 742 | 7.3 | 497 | 15.3 | 20.0 |

## The budget

A range's history was also capped at 256 MiB, to bound its snapshots. A store at peak would fill that in seven minutes. The cap is gone, and [the node's budget](history-gives-way.md) alone decides.
So a move or a checksum of such a range now carries 2.3 GB more. A split rewrites the history of both halves as one run, whose files stay until their newest change is trimmed.

## What we got wrong

- We expected a general compressor to do most of the work. After the page's own packing, zstd saves a sixth, for half again of the CPU.
- We expected the loop that copies a change's differing bytes to be slow. Copying stretches of up to eight gained nothing.
- Our first benchmark ended carts within 8 s. That flatters larger runs, in which a cart's changes meet.
