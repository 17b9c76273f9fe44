# Each range has trees of its own, in files

**Problem.** In the shop on `a21dd54`, look-ups were 29% of a node's CPU and flushes, compactions and folds 10%, although the page cache had nearly every page.
A look-up searched one Pebble tree of seven layers, for [pages](packed-rows.md) that hardly ever change. Around that tree we had built a filter of loose rows,
[a plan of look-ups](prefetch.md), [spilled holds](spilled-holds.md) with a filter of their own, and [ids in generations](ids-and-time.md) with theirs.

## Options

The first four are an experiment on `a21dd54`, with 900 million rows in the page cache, on two machines.

| Where the rows are | CPU for a random row, µs | |
|---|--:|---|
| Pages in the one Pebble tree | 21 to 46 | What we had. |
| The best layout inside Pebble: pages only, in one layer | 11 to 26 | |
| One Pebble `sstable` for each range, read directly | 3.7 to 13 | Kept by others, with tools. |
| A file of our own for each range, read with `pread` | 2.6 to 11 | Chosen. |
| The same through `mmap` | 2 to 8 | A page fault stops one of Go's processors, which a cold disk cannot afford. |

We began with a plan to move only the pages out, and to leave changed rows, holds and ids in Pebble. But the same experiment put a changed row at 17 to 30 µs,
a spilled hold at 7 to 22 and a repeated id at 9 to 31, and all three filters would have stayed. So everything moved (`cf51e86`): a range has a small tree of rows and one of ids,
and one Bloom filter in each run does the work of the three.

That decided against `sstable`, which was never built into the node. A range's newest runs must stay in memory, or 20,000 small ranges would each cost a file and a sync at every save.
And a network reader must be able to try a look-up without waiting for the disk. `sstable` offers neither, and our format is about 850 lines on top of the pages that we had.

Pebble stays for the one thing that it did well here: an atomic batch across ranges, made durable by one flush. It holds descriptors, the names of files and copies of the runs that are in memory,
and is read only at a restart. A manifest and a journal of our own would have been a second log to get right under power cuts, for no gain in look-ups.

## What it gave

RESULTS

The change took out about 460 more lines than it added, tests aside.

## What failed

An independent set of tests, simulations and mutants, written against the design, found three faults before any cluster did.

1. A damaged file of the directory's own range stopped every start, and was never noted as corruption, so the node was never rebuilt.
2. A full disk could not compact a tree that was all garbage, because the room that it needed was reckoned from its inputs.
3. Replicas could differ in [a row with several holds](lazy-holds.md).

An independent audit then got a wrong count. It copied an older file over an open one, and each old page passed, because its checksum lay beside it. The checksums are now in the index,
whose own checksum is kept with the file's name (`c758bf9`). That costs four bytes of memory for each page.

After a restart under load, one node led 1,672 ranges of 1,800 for over 90 s. A busy leader handed over one range at a time, a caution from when a cold row was dear. It now hands over a sixteenth in a round.

## Cold starts and rebuilds

These are single trials on a busy machine, with the three nodes on one disk.

| A start with an empty page cache, at 150,000 a second | Commands were refused for | Look-ups that reached the disk, after 10 s |
|---|--:|--:|
| Commands bring in their own pages | 12 s | 10% |
| **The node also reads its files from end to end** | 4 s | 0.4% |

A snapshot is the range's runs merged into packed pages. Sending the files as they are would save about 200 s of CPU in a rebuild of 900 million rows, but would send
the other half of every recent split, and a full follower could not be sent less than it has. We did not build that. With one worker receiving, a wiped node was rebuilt at 14.5 ranges a second,
which is about 125 s in all. It now has two.

**Wrong guesses.** That moving the pages out would be the small change, and the rest could wait: moving everything deleted more than it added.
And that a checksum in each page was enough, since Pebble's blocks have no more.
