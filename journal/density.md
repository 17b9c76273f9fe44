# Large tables go without Bloom filters, so that data can outgrow memory

**Problem.** Nothing had run with more rows than its caches hold. We imported 400 million stock rows, 4.8 GB on disk,
into three four-core VMs, restarted them with `--memory 1GiB`, and offered 100,000 commands a second. They answered
55,000, seconds late, at 101 µs of CPU each; with uniform keys, 46,000 at 189 µs. Each figure here is from one run.

## Filters

A profile had 30% of the CPU reading Bloom filters, and 18% collecting them as garbage. Pebble's filter is one block
for a whole table, at ten bits a key. A stock row is only twelve bytes on disk, so the filters were a tenth of the store,
in blocks of megabytes, and by our estimate 270 MB of them were in use against a block cache of 190. A look-up that missed one read it whole.

| Option | Result |
|---|---|
| Filters at every level (`0161485`) | The above. It is a cliff, and more data always reaches it. |
| Filters in level 0 only (`0fae9cc`) | Kept up with 200,000 skewed commands a second, at 38 µs, and with 80,000 uniform ones, at 88 µs. But a `SET` of a new 1 KB value now read a block at every level, and loading such values fell from 42,000 a second to 11,000 as they left memory. |
| Below level 0, a filter only for a table of at most 65,536 keys (`ef2c0ce`) | Chosen. Tables of large values keep theirs, which are small. We did not load the values again to measure what that wins back. |
| Filters by level, for as many levels as fit | Not built. A table keeps its filter when it is moved down a level, and an import moves most. |
| Tables of 2 MB | Not built. A miss would still read fifty blocks' worth, and 50 GB would be 25,000 files. |

With the second option, the base level and level 0's tables began to follow the size of the memtable, which changes
nothing from 2 GiB up. That, and a limit of 256 tables, bounds level 0's filters by a part of the cache.

What remains of a cold look-up is 20 to 35 µs on these VMs, with the block in the page cache: over a quarter to read and check
the block, and the rest to search ten layers with a cold processor cache. A write pays that on all three replicas. The leader
cannot send its row along, since it has not read it when it proposes.

## Waiting for the disk: no gain

With the page cache held to 1 GB, nodes stopped at 10,000 to 15,000 disk reads a second, with cores idle, though
the disk gave 86,000 to sixteen direct readers of a small file. We guessed that Go was the limit, since a goroutine keeps its
processor through a short blocking call. So a read that the page cache could not serve started a prefetch and gave way (`2d9c244`).

| | Plain reads | Prefetch and give way |
|---|---|---|
| Loading 1 KB values, the minute before and after a restart | 14,900 a second | 21,500 |
| Uniform keys, most answered (with 10 GB of values added in between) | 52,000 | 48,000 |
| Eight goroutines that read a 4 GB file and compute for 30 µs, alternating | 26,400, 24,800, 25,900 | 28,400, 22,100, 24,900 |
| Sixteen | 28,600, 25,700, 27,300 | 25,800, 26,000, 26,600 |

The only controlled comparison shows nothing, so we took it out. It also shows that buffered reads on these VMs stop near
26,000 a second whatever we do, which is about twice what a node reached. On the slower nodes all eight apply workers were
then in a read, so more of them may help on a better disk. We did not try that.

## Left as it is

- Under the load of 1 KB values, two of the nodes grew to 1.2 GiB, against a budget of 1. See [what a slow node holds](slow-node.md).
- Overload with a cold disk is not graceful. Offered 150,000 skewed commands a second, the nodes answered 51,000; offered
  100,000, they answered 76,000.
- Values are rewritten by every compaction. Pebble can keep them in files of their own; we did not try it.
