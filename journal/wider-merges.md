# Runs are merged four at once, sixteen on a follower, and the history is written once

## The problem

Runs were merged in twos, and the oldest was rewritten whenever the others reached an eighth of it. Short trials put saves and merges at 9% of a
node's CPU. Over the whole forty minutes (`go test ./internal/storage/statedb -run NONE -bench FortyMinutes -benchtime 1x`) they took 4.8 µs and wrote
750 bytes, for each write on each replica. With one write in four commands that is 3.8 µs a command, of a budget of 12 for everything.

## Each step

One run of each, side by side on ten quiet cores of an EPYC virtual machine, with the files in memory. Each row adds to the one above.
All is for each write on one replica, and leaves out executing it. Runs on busy cores and a real disk took up to a fifth longer.

| | Leader, µs | Follower, µs | Packing, µs | Files, bytes | Journal, bytes | Runs of rows, ids on the leader | A first load, µs a row |
|---|--:|--:|--:|--:|--:|---|--:|
| Before | 4.80 | 4.81 | 0.72 | 629 | 123 | 5.2, 4.1 | 0.81 |
| [Smaller pairs](small-ids-and-changes.md); merging by the heads of keys | 4.77 | 4.68 | 0.78 | 419 | 90 | 5.2, 4.1 | 0.62 |
| Wider merges; a radix sort; ids copied as they are packed | 2.63 | 2.39 | 0.60 | 176 | 88 | 7.8, 6.8 | 0.48 |
| Stretches of rows copied undecoded; short outcomes | 2.38 | 2.17 | 0.62 | 161 | 86 | 7.8, 6.7 | 0.40 |
| [Recycled buffers](recycled-runs.md); a save merges at most 12,000 pairs | 2.34 | 2.07 | 0.61 | 160 | 85 | 8.2, 6.6 | 0.33 |

That is 1.8 µs a command over three replicas. The changes within a row were not measured apart. The journal's bytes leave out most of Pebble's
copying, which is rare in so small a store. On a node it used to double them, and now waits until it adds a third, if the disk has room.

## The choices

**The fan-in.** A run more costs a look-up about 25 ns, on the leader alone. A level more costs each pair a merge, on all three replicas. By that
reckoning fan-ins of 2, 4, 6 and 8 cost 390, 235, 211 and 207 ms of CPU a second at the goal. We took four, since reads are what callers wait for. Nobody
looks in a follower's trees, so there most saves reach a file unmerged. Runs under 2 KiB are still merged in twos, or 20,000 quiet ranges would fill memory with them.

**The oldest run.** Rows are rewritten at a quarter, which keeps about 0.4 GB more on a node. Ids are rewritten when they have doubled. So up to half
of them, and no longer a ninth, lie outside the run whose filter is the first to be dropped.

**The history** is in order of time from run to run, so merging frees nothing. Its files are merged only up to 1 MiB, or a 24th of the tree.
The price is that `STOCK.HISTORY` reads a page of up to about a hundred runs, and that a node of the shop has some 35,000 such files. Listing the
compactions that are due then walks 60,000 layers, and we saw a worker wait 28 ms for it with fewer. So a layer now has its run's size in itself.

**Copying whole pages** was our first idea for the oldest rows. But a page has 160 rows, of which about ten have changed. So a merge copies the
stretches between those, reading only each pair's first bytes.

**Pebble's journal stays.** The Raft log could stand in for it, and save a third of these bytes. But a range's runs stay in memory for about a minute,
so the log would have to keep that minute, and a restart would execute it again. We did not build that.

## Deleting hurts the log's syncs, and writing hardly does

A probe overwrote 16 KiB and synced it every millisecond, on ext4 mounted with `discard`, while other work used the disk too. One trial each, in ms.

| Meanwhile | p99 | Longest |
|---|--:|--:|
| Nothing | 5.4 | 6.5 |
| Writing 512 MiB as fast as it goes, with write-back begun every 512 KiB | 4.6 | 10.6 |
| Writing 200 files of 512 KiB a second, each synced | 4.9 | 6.9 |
| Deleting 8 files of 64 MiB | 14.1 | 18.5 |
| Deleting 128 files of 4 MiB | 8.0 | 16.9 |
| **Deleting files of 4 MiB, 10 ms apart** | 4.8 | 7.0 |

We had meant to pace the writing. Instead Pebble's tables are now 4 MiB, and deletions pause unless space is short. Truncating a large file
in steps would need no small tables, but would destroy a hard link's copy of it.

## What we got wrong

We reckoned on 60 ns to merge a pair. It takes about twice that, spread evenly over unpacking, ordering, hashing and packing. The next gain
would be to merge ids without unpacking them, which needs a filter that can be built from the packed form.

A first load that ran at 1.6 million rows a second, where the documents said 2.5, was no regression. On one quiet machine 950f4fe loaded 3.16
million, and the build before these changes 3.05.
