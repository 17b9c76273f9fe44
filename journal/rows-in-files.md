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

| The shop, at each commit's highest rate | `a21dd54` | With trees in files, and [rounds](rounds.md) |
|---|--:|--:|
| The median rate held, in three alternating short runs | 75,000/s | 210,000/s |
| CPU a command, in a long run | 95 to 108 µs | 43 µs |
| Look-ups | 28 µs | 7.2 µs |
| Saves, flushes and compactions | 9.5 µs | 3.4 µs |

By itself, without rounds, it took a command at 30,000 a second from 202 to 158 µs, in single trials on a busy machine. [Performance](earlier-three-nodes.md) has every run.

The change took out about 460 more lines than it added, tests aside.

## What failed

An independent set of tests, simulations and mutants, written against the design, found three faults before any cluster did.

1. A damaged file of the directory's own range stopped every start, and was never noted as corruption, so the node was never rebuilt.
2. A full disk could not compact a tree that was all garbage, because the room that it needed was reckoned from its inputs.
3. Replicas could differ in [a row with several holds](lazy-holds.md).

An independent audit then got a wrong count. It copied an older file over an open one, and each old page passed, because its checksum lay beside it. The checksums are now in the index,
whose own checksum is kept with the file's name (`c758bf9`). That costs four bytes of memory for each page.

After a restart under load, one node led 1,672 ranges of 1,800 for over 90 s. A busy leader handed over one range at a time, a caution from when a cold row was dear. It now hands over a sixteenth in a round.

## The full run

Short runs held 210,000 a second, and then the first full run missed 180,000. Only writes were slow, so we looked at the log's syncs, which were quick. A trace showed a garbage collection every 3 s in place of every 20,
and apply workers opening files. After twenty minutes a node had 5,700 files, and a limit of 20,000 descriptors left it 4,832 for them. Closing a file dropped its index and filter too, and nearly every write tests
all the filters of its range's ids. Descriptors and indexes now have a cache each. That took about 1.7 µs from a command, and collections came every 15 s again.

Half of the look-ups of ids were for a request's token, which few requests file. A range now skips that look-up unless it has filed a token lately (`2941a7c`).
With both changes, look-ups of ids fell from 3.7 to 2.1 µs a command. They were not measured apart.
The second full run [missed as well](earlier-performance.md#forty-minutes), apparently through its host. So did, or were stopped, [five more](earlier-three-nodes.md#forty-minutes).

We also tried not looking for compactions while nothing has changed, since an idle node walks all its ranges twice a second for that. With 20,000 ranges it took 0.039 of a core against 0.040, so we did not keep it.

## Cache misses and garbage

At `382e566`, over a third of a look-up's time went on reaching filters. Each is three cache misses from its tree, and the runs were tried one after another.
A look-up now finds all the filters first, and then tests them in a loop so short that the misses overlap. Writers of runs also reuse their memory, so a save allocates little but its runs.

| `go test -bench . ./internal/storage/statedb`, with 2,000 ranges | Before | After |
|---|--:|--:|
| An id that is in none of seven runs, µs | 1.0 to 2.0 | 0.5 to 0.8 |
| A row under five newer runs, without the read of its file, µs | 3.6 to 3.9 | 2.5 to 3.5 |
| Allocated by 64,000 saves and their merges, MB | 2,100 | 1,230 |
| The time of those saves, s | 8.6 to 10.1 | 8.6 to 9.6 |

These are three alternating trials on a busy machine, and the shop has not been run on this change alone. To choose among designs we alternated them within one process,
on the same trees, and emptied the processor's nearest caches between look-ups. These are medians, in µs.

| | An id | A row | |
|---|--:|--:|---|
| One run after another | 3.1 | 4.7 | What we had. |
| The same, with the filter's test inlined | 2.1 | 4.1 | |
| All the filters found, and then tested | 1.7 | 3.9 | Chosen. Half of the gain was lost while the test was a call that worked out the key's bits each time. |
| Each filter kept in the tree's list | 1.2 | 3.6 | The folder could no longer drop a filter without the help of every tree that has it. |

We also searched the index in equal strides, 4, 8 and 16 to a pass, so that the processor could fetch a pass's entries together. None beat the binary search.

We suspected that compactions held up the log's syncs, since the p99.9 of writes has spikes that reads lack. At 165,000 a second, only 3 of a node's 498,000 syncs took over 26 ms.
The disk's busiest seconds, with 300 MB written and up to 960 MB discarded, made up to eight syncs take over 6 ms, and no sampled write took 26 ms to replicate in them.
So we left the writing of files as it was. The spikes are in replication and not in applying, and their cause is still open.

## Cold starts and rebuilds

These are single trials on a busy machine, with the three nodes on one disk.

| A start with an empty page cache, at 150,000 a second | Commands were refused for | Look-ups that reached the disk, after 10 s |
|---|--:|--:|
| Commands bring in their own pages | 12 s | 10% |
| **The node also reads its files from end to end** | 4 s | 0.4% |

A snapshot is the range's runs merged into packed pages. Sending the files as they are would save about 200 s of CPU in a rebuild of 900 million rows, but would send
the other half of every recent split, and a full follower could not be sent less than it has. We did not build that.

With one worker receiving, a wiped node was rebuilt at 14.5 ranges a second, which is about 125 s in all. We took that worker for the limit, and gave it a second; the rebuild then took 120 s.
The receiver's budget allowed 14 such ranges at once, and each kept its share for about a second, until a flush and a promotion had followed its copying. With twice the budget it took 77 s (`b08d218`).

**Wrong guesses.** That a short run would show the steady state. That moving the pages out would be the small change, and the rest could wait: moving everything deleted more than it added.
And that a checksum in each page was enough, since Pebble's blocks have no more.
