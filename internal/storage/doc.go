// Package storage is all that a node keeps on its disk.
//
//   - datadir opens the data folder, and decides how far it can be trusted.
//   - raftlog is the one log that all of the node's ranges share.
//   - statedb has each range's rows, ids, carts and history, in four log-structured merge trees.
//   - sortedrun is the immutable runs that those trees are made of, and page the encoding of a run's pairs.
//   - calendar remembers when a range's holds fall due.
//   - bufferpool keeps in memory the pages in which keys are looked up.
//   - room shares out the free space, and waits for it when there is none.
//   - diskturns has bulk writes and deletions take turns, so that the log's syncs wait behind little.
//   - spares keeps files that are no longer needed, for new ones to overwrite.
//
// Only the log is synced before an answer. The state is flushed later, always with its applied index, and the log is
// kept until then.
//
// # Merging runs
//
// A tree's newest runs are in memory, so a small range never needs a file. They go to one when they reach 1 MiB, or
// when all the ranges together have more than their share of memory.
//
// Runs are merged as follows:
//
//   - Of like size: four at once; two for rows that are being looked up, and for such ids while they are in memory.
//   - Covered runs, which a tree's table of recent keys lets look-ups pass over: sixteen at once, or as soon as the table
//     no longer reaches back to the oldest of them. A tree that is often scanned counts none as covered.
//   - The oldest of the rows: when the others have reached a quarter of it.
//   - The oldest of the ids, or of the carts: when the others are as large.
//   - Files of the history: only if they are small and many. Most are written once, and deleted whole.
//
// Merges yield to commands until the runs of a tree that is being searched begin to pile up. Three run at once, and at
// most two of those are long, so a range of gigabytes never keeps the others' runs in memory.
//
// The largest runs of the dedup table have most of a day's ids, in pages of 4 KB. Indexes and filters share a sixth of
// --memory, and up to a third while the journal is small. When that is short, the filters of those runs are folded to
// half their size, then to a quarter, and then dropped. Each step has more new ids read a page. The index has each
// page's latest timestamp, so live holds are found without reading old pages.
//
// A large run is cut into files of 4 MiB, whose indexes have their first and last keys. If there is no room to merge
// all of a tree, a pass rewrites each file by itself, without the pairs that a newer run hides or another range owns.
// So deletes, overwrites, extensions and the ends of holds give their space back in a range of any size.
//
// A file of the carts also lists its pages by tags: by when their carts are due, and by the keys that those hold. The
// lists lie between its pages and its index, take about 10 bytes for a cart of three lines, and are not kept in memory.
//
// # A disk that fills
//
// Each use of the disk leaves the room that the more important ones need. So a node gives way in steps, as its free
// space falls:
//
//   - Too little for a compaction or snapshot: it puts it off, and rewrites rows and ids a file at a time, which needs
//     4 MiB.
//   - Twice the reserve: it shrinks its log.
//   - The reserve: it counts as full: it transfers its leaderships, and compacts away what was deleted.
//   - Half the reserve: it takes entries only if no majority can do without it.
//   - Up to 64 MiB more than the store's journal: it deletes its ballast file, which frees as much again.
//   - Up to 42 MiB: it keeps the rest for the ends of holds: ranges that need it refuse STOCK.DEL.
//   - Up to 36 MiB: it has used up its reserve: ranges that need it refuse even deletes, until compactions have made
//     room.
//   - Up to 12 MiB: it takes only the entries that tell the time, by which ids are forgotten. It waits, and does not
//     exit.
package storage
