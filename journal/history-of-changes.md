# The history records what a write put, and not what its command meant

## The problem

An independent review restored an export into a new cluster, and lost a paid order's hold. Undoing an import with an export left 3,064 counts
wrong. Nothing could say why a count was 7, and a search index could only poll everything. One history for each range was to give a feed, and
with a copy of the files, a backup. The risk was state that changes without an event: a restore needs ids, refusals, releases that came
first, extensions, carts' records and lines, and whatever a later command adds.

## What to record

| Option | For | Against |
|---|---|---|
| An event for each kind of command | The smallest: an estimated 45 bytes. | A restore is then a second state machine, and a forgotten case is found only by a restore. |
| The requests, to be applied again | No second state machine. | Their results depend on the range's clock, horizon and floor, and on the rules of the build that ran them. The feed needs the results anyway. |
| **The pairs that the write put** (chosen) | Every change passes through `Range.Put`, so no command can be forgotten. A restore only puts pairs. | Each pair repeats the key, the id and the clock, unless they are left out. |

Only the last was built. `Put` notes the pair's place in its memtable, and at the end of the write `Record` appends them to a fourth memtable, which
has no hash table. An event is such a change with a kind and three deltas; its counts are those of the row that it put. The floor needs no record,
since a restore may always raise it. Requests' tokens are left out.

Keying by time would need no sorting. But one key's history would then scan the range's whole hour, and a split could not divide the files by bounds.

## Figures

Three nodes on one core each, 500,000 keys, the ordinary profile at 60,000 commands a second, the builds in turn. Other work loaded the machine.

| Server CPU a command, µs | 1 | 2 | 3 |
|---|--:|--:|--:|
| Before | 34.4 | 33.7 | 32.9 |
| With the history | 33.4 | 35.7 | 35.9 |

The medians differ by 6%, and the worst pair by 9%. The goal was 5%. The first pair ran beside many
compilers, and both runs stalled: a write p99 of 274 ms before, and of 2.9 s with the history. We did not find the cause. The other four were at 20 to 22 ms.
On a quiet machine of 32 cores, with the shop's profile at 150,000 a second, three turns took 29.3, 30.1 and 28.0 µs before, and 32.3, 29.8 and 30.2 with
the history: 3% by the medians, and 10% in the worst pair. The write p99 was 9 to 15 ms before, and 9 to 10 ms with it.

In a profile at 40,000 a second, with readers, `Record` took 1.4% and the driver 0.6%. Saving all four trees took 4.2%.

In that last run 259,361 events, with ids of 12 bytes, took 16.6 MB on a node: **64 bytes each**, counting the changes that are no events. We had
hoped for well under the design's 58. The label from the wall clock is 6 of them, the time up to 8, and the id's record about 9. Coding each
against its neighbour in the page is untried. A reader's lag was 0.93 s at the median and 1.75 s at most, over 70,092 events.

## Expiries

A single hold expired without any write, and the row was settled by whoever used it next. The feed needs an event on time.

| Option | Verdict |
|---|---|
| Every replica expires what is due as it applies an entry | It needs an index by time. That cannot follow keys through a split, so it would be in memory, for a million holds, and rebuilt at each start. |
| The leader finds the holds among the ids | Live holds are scattered over a day's pages, which are meant to stay cold. |
| **The tree of carts lists the keys with holds, and the driver settles them** (chosen) | It already did that for keys with a shortfall. It costs one more pair when a row's first expiry changes. |

Only a hold that is due within 30 s is reported to the driver by name, which allocates. For the others it hears one time for the range.

## What we got wrong

- **The cache held settled rows.** A read on the leader would thus have taken an expiry's event away there alone. The cache now has only what is
  stored, and every write first stores its row settled. That also removed the special case by which an indexed row was written unchanged.
- A pipeline packs many commands of a key into one request, which put its row once. Each command now has its own logical time and change.
- Listing a key used the scratch name in which a load kept its id's. The model of replicas caught that at once.
- `FEED.START` chose "now" afresh each time that it had waited for an entry, and so never ended on an idle range. The unit tests, whose
  clock stands still, passed.
- Holds from disk format 8 were in no list, and their expiries would have had no event until the next write. The first new entry now lists them.
