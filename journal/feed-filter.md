# The leader filters the feed, the reader checks it, and a follower saves its cursor after delivery

## The problem

An independent review tried to tell a web site what had sold out. That meant reading every event, and `larch feed follow` lost its place in any crash.

## The filter

An event has the counts after it and their deltas, so it alone says whether `on_hand - held` has crossed a level. No reader needs any state, and the sweeps'
proof that each event comes once, through splits, merges and failovers, covers crossings unchanged. A missing key counts as 0, as in `STOCK.GET`, so creations and
deletions can cross. A key with a shortfall has 0 available. A negative level could never be crossed, so it is refused, and not waited on for ever.

| Where to filter | Verdict |
|---|---|
| In the client or the API | Every event is still copied, encoded and sent. It costs what the unfiltered rows below do. Not built. |
| In the leader, as a new op | A leader of format 10 refuses it, so the feed would stop during an upgrade. Not built. |
| In the leader, from a spare field of the sweep, and again in `router.Listing` | Chosen. An old leader ignores the field, and the second pass makes that harmless. It needs no format. |
| In the cursor | Stored cursors would get a second version, and the contract gives the filter with each read. Not built. |

gRPC has a new method, `FeedCrossings`. A new field of `FeedRead` was the first thought, but an old node would have dropped it, and passed every event as a crossing.
`WAIT` needed no change: it ends when a page has items, and the cursor is the sweep's, whatever passed.

## The cursor's file

The cursor is saved after its events have been delivered, by a synced rename. The question is what "delivered" means.

- To save after `write` returns loses the 64 KiB that a pipe holds when its reader dies. So `larch` waits until the pipe is empty, and fails if the reader leaves first.
- Even that says only that the reader has read the lines. A pipe has no acknowledgement, so `--exec` runs a command for each batch, and takes its exit status as one.
- A wait used to last a minute. A quiet filter would then have left the saved cursor older than a short history, so it is now 2 s.

## Figures

Three nodes of `larch dev` and the client shared six cores of a busy machine, whose load average was about 80. So only large ratios mean anything.
Each is the median of five, in milliseconds, to read from a cursor until all its events had come, in pages of 10,000 from one range. The large feed has 200 adds
on each of 1,000 keys, of which one for each key crosses. The times of `follow` include its start, its dial and its cursor's file.

| Interface | 10 events | The 1 that crosses | 200,000 events | The 1,000 that cross |
|---|--:|--:|--:|--:|
| Redis | 0.8 | 1.0 | 613 | 54 |
| gRPC | 1.1 | 0.7 | 428 | 56 |
| Go client | 0.3 | 0.3 | 392 | 38 |
| `feed follow` | 44 | 42 | 1,052 | 81 |
| `feed follow --json`, from maps | 49 | 41 | 2,033 (1,857 to 2,146) | 98 |
| `feed follow --json`, from a struct | 57 | 42 | 662 (554 to 739) | 66 |
| The same, with `--exec cat` | 54 | 48 | 702 | 66 |

The filter saves about nine tenths. What is left is reading and decoding the history, at about 200 ns an event.
The worst gap was `--json`, at five times the Go client: it built and sorted a map for each event. The last two rows are from a second run, with a struct,
in which the Go client took 473. The Python and TypeScript packages were not timed.
