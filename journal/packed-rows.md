# Stock rows are packed into pages

**Problem.** 900 million rows took 15 to 16 GB in Pebble, and a machine with 16 GB, of which the node has 4, could not keep them in its page cache. 20 to 28% of look-ups
reached the disk. That was only 3,000 reads a second, but on these VMs it delayed the network too, and [prefetching](prefetch.md) did not hide it.

A row's key is 40 bytes, and differs from its neighbour's in the last six or seven digits. Its value is a count. Most of the 17 bytes that Pebble stored were its own: a sequence number, offsets and lengths.

## Options

The first four were measured on one table on a local disk, before and after its compaction to the bottom level.

| Format | Bytes a row | A look-up | |
|---|--:|--:|---|
| Columnar blocks of 4 KB | 18.3, 16.2 | 8 µs | What we had. |
| Columnar blocks of 2 KB | 19.2, 17.0 | 5.7 µs | Quicker, and no smaller. |
| Row blocks with MinLZ | 16.0, 13.0 | 8 to 9.5 µs | Too little. |
| Row blocks with zstd | 10.0, 8.5 | 24 µs | It also made 44 KB of garbage for each. |
| Pages of our own, inside Pebble (`834e8c8`) | 5.9 to 6.5 | | Chosen. |

## The design

A *page* is about 1 KB of neighbouring rows, each written as its difference from the one before, and is one Pebble value. Rewriting a page for every sale would multiply the writes by fifty.
So a changed row is stored *loose*, as before, and hides the packed one. When a range has saved a quarter of its rows, it is *folded*: its loose rows are packed, a few hundred at a time.

Loose rows lie in many layers of the tree, and pages in few. A Bloom filter of all the node's loose keys lets most look-ups go straight to the pages.

Snapshots and checksums are of rows, not of pages. So replicas fold when they like, and nothing outside `state` knows how a row is stored. The one rule that reaches further is that no page may
lie in two ranges, so a split cuts one page, in its own batch.

## Result

900 million rows take 5.8 GB. After 40 minutes of the shop, under 4% of look-ups reach the disk, and a load runs at 1.5 million rows a second, against 1.4.

## What went wrong

- The first load on real machines was no smaller. A loader sends several streams into one range, a save that covered two of them was too wide to pack, and its loose rows then kept every later save from
  packing. A save is now packed page by page (`d78ef6a`). The unit test had checked that rows were right, and never that they were small.
- Deleting a packed row *adds* a loose one. An independent review showed that a full disk therefore got nothing back, and then that our first mend forgot the deletes at a restart. A node that is short of room now
  folds any range of which a sixteenth has been deleted.

## Not measured

A fold is due after about 450,000 changes to one of the shop's ranges, so in a run of 40 minutes only a few ranges have one. Their cost over days is an estimate: four rows rewritten, at 6 bytes each, for every row changed.

**Superseded.** Pages remain, but now lie in [files of their own](rows-in-files.md). There are no loose rows, folds or filter.
