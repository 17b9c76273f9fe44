# New files overwrite deleted ones, since the log waited behind their discards

**Problem.** An independent repeat of [the 40 minutes](where-the-time-goes.md), on 377cd68f, had a p99 of writes of 95 ms. In half of its worst seconds only writes were slow.
Its report also said that each replica wrote 7.4 KB for a cart that stores 196 bytes.

Unless a section says otherwise, three nodes had four cores and `--memory 4GiB` each, and took 30,000 carts a second. They shared a 32-core AMD EPYC VM and its one disk, under ext4 with `discard` and no journal.
Bytes and µs are for one cart on one replica. [A patch](patches/probe-the-disk.patch) has the counters that we added. No answer was wrong in any run.

## The fixes since 377cd68f cost a cart nothing that we can measure

These are three trials of 25 s each, in turn, with 69 million rows and a time scale of 20.

| | CPU, µs | Bytes at the device | p99 of writes, ms | Cores that the VM's host took |
|---|---|---|---|---|
| 377cd68f | 100.2, 95.8, 93.2 | 2,080; 1,991; 1,972 | 25.5, 25.2, 13.8 | 3.8, 3.1, 0.2 |
| 8cc358bf | 92.4, 99.2, 99.5 | 2,055; 2,018; 2,034 | 15.0, 20.6, 20.7 | 0.3, 3.0, 2.5 |

CPU and p99 follow the host, and not the build.

## The disk gets a third of the 7.4 KB

The report took `write_bytes` from `/proc/PID/io`. That charges a process for each folio that it dirties, and a sync cleans the folio again. A segment of the log whose cache has large folios is thus charged up to 2 MiB for each batch, of which the disk gets 20 KB.
Large writes to a growing segment, as in a load, presumably make such folios, and recycling keeps them. In a probe they cost a sync 10 µs at most, so we left them, and mended the report. It is now within 3% of the device's own count.

| | Minutes 3 to 8, at full size | Minutes 25 to 40, of four stores | The limit |
|---|--:|--:|--:|
| The log's records | 422 | 424 | 422 |
| The ends of its blocks, which are written twice | 121 | | 0 |
| Saves, to the journal: the history; rows, ids and carts | 429; 336 | 440; 344 | 0, if a restart replayed the log |
| The history's files, which are never merged | 420 | 431 | 420 |
| The first files of rows; ids; carts | 36; 86; 106 | 44; 92; 127 | 196, which is what stays |
| Merges of newer runs, likewise | 48; 64; 4 | 58; 194; 113 | 0 |
| Merges with the oldest run, likewise | 167; 150; 124 | 161; 92; 129 | 0 |
| Pebble's tables and manifest | Not kept | 5 | |
| **All** | **2,513** | **2,775**, with the first column's blocks | **1,040** |
| By the device, over the whole trial | 2,497 | | |
| By the old report | 10,447 | | |

Files include their indexes and filters. The file system's metadata is within the error. The first column had 900 million rows and a time scale of 4. The second is one node with four stores of full size, and its share of the rate and the memory.

**We cut none of it.** In the run below, the quarter of the seconds that wrote least had 171 MB and a median p99 of 12.3 ms, and the quarter that wrote most had 278 MB and 13.1 ms. These were thought through, and not built:

| Option | Why not |
|---|---|
| Write a save only if it is still live at the log's flush, every 10 s | We estimate 300 to 400 bytes less. A restart would execute up to 10 s of writes again, where it now executes under one. |
| Leave out the saves that are dropped before their segment is written | A segment waits 0.7 s, and a save lives for several. |
| Wider merges | Each run more costs every look-up, and [CPU is what bounds the rate](trees-of-a-store.md). |

## The seconds in which only writes were slow were bursts of deletions

Files are deleted after the flush that follows each 128 MiB of log. So every 10 s each node deleted about 500 MB, at 400 MB a second, and all three did so together.

One run at full size switched between five variants every 12 s, for 450 s after a minute's warm-up. Its history was a minute, so that it was being trimmed. The host was quiet. Seconds beside a switch count only for the worst.

| Variant | Seconds | Their p99 of writes, ms: the median; the ninth decile | Above 20 ms | The worst | Discarded, MB/s | Device busy |
|---|--:|---|--:|--:|--:|--:|
| As before | 70 | 13.1; 16.5 | 5 | 46 | 175 | 51% |
| Deletions at 100 MB a second | 70 | 12.7; 15.2 | 2 | 26 | 106 | 48% |
| That, and turns of 1 ms in place of 3 | 80 | 13.1; 17.4 | 3 | 23 | 164 | 55% |
| **Spares** | 76 | 12.8; 15.2 | 2 | 25 | 7 | 46% |
| Spares, and turns of 1 ms | 80 | 12.3; 14.8 | 2 | 23 | 7 | 47% |

The five bad seconds of the first row had p99s of 24 to 46 ms for writes, and 11 to 15 for reads. In them the device discarded 250 to 1,450 MB, and syncs took up to 29 ms.
With spares one second was of that kind, at 21 ms, when the log deleted a surplus segment. In the other bad seconds reads were about as slow as writes.

**We chose spares.** [Package `spares`](../internal/storage/spares/spares.go) keeps the file of a deleted run or segment, and a new one of about its size overwrites it. The rest is cut off, which frees a twentieth as much.

- A slower pace of deletions did as well in this run, and is one constant. But 100 MB a second is only one and a half times what this node needs. A faster node, or one that gives up a range, would fall behind and fill its disk.
- Shorter turns gained with spares and lost without, and they would slow imports and rebuilds. We left them.
- No format changes. A spare keeps its old name, so any release deletes it at a start.
- Look-ups hold no reference to a file. So a read checks afterwards that its run has not been deleted, or it would take the new bytes for damage.
- Spares cost up to 2 GiB of a busy node's disk. An idle node keeps none, and neither does one that is short of room.

**Separate runs did not show the gain in the p99,** since the host took up to 17 cores in their worst seconds. They had 69 million rows, a history of 20 s, and trials of 60 s in turn.

| | Discarded, MB/s | CPU, µs | p99 of writes, ms | Cores that the host took |
|---|---|---|---|---|
| 8cc358bf | 114, 122, 111 | 116.9, 106.9, 101.9 | 602, 20.5, 38.7 | 6.0, 0.7, 1.1 |
| With spares | 8, 8, 8 | 114.4, 106.1, 103.2 | 1,073; 25.9; 20.7 | 7.6, 1.5, 1.2 |

## Stalls of 100 ms and more were not Larch's, but it made them worse

The run at full size had none: it held, with p99s of 11.2 ms for reads and 14.7 for writes. On a VM that others used, we ran three bare logs beside three bulk writers, second by second.
With the disk otherwise quiet, the p99 of a log's wait was 3 to 5 ms, or 2 to 3 with files overwritten. It was 40 to 870 ms, either way, while other programs wrote 170 to 2,400 MB a second.
Twice it was 140 ms with nothing else in the VM writing, which leaves the host.

We suspect the same of the repeat's spells of 130 to 230 ms. Other work had run until three minutes before it was judged, and that kernel writes dirty pages back when they are ten minutes old. That run kept no counters, so this is not shown.

In such a spell the turns [starved the flushes, until all writes stopped](bugs/slow-syncs-starve-flushes.md). That is mended.

## Wrong guesses

- That a commit waits for its leader's own disk. It does not: any two of the three copies commit an entry.
- That large folios made the log's syncs dear, or that `O_DIRECT` would make them cheap. The median write and sync of 24 KB took 202 µs with small folios, 208 with large ones and 195 without the cache.
- That long merges compete with commands whenever the short ones are behind. They can, but on a single node at 15,000 carts a second, none of 17,000 steps of long merges did so in five minutes.

## What stands in the way

| | The measurement that shows it |
|---|---|
| The VM's host | Of the twelve short trials above, the two in which it took under half a core held. None of the others did. |
| Other users of the disk | All three replicas share it, so no majority can hide its stalls. |
| Long merges, presumably by their CPU | In most of the bad seconds that were left with spares, the device got 240 to 355 MB and reads took 15 to 19 ms too. Stores that are loaded together merge together. |
| A day's names | They were not tried again. [The last trial](the-remaining-goals.md#a-days-names) stands. |

## The next run of 40 minutes

We expect 30,000 carts a second to hold, at a p99 of 15 to 17 ms, if the host takes under half a core and nothing else writes. A cart took 101 µs at full size with the probes, which is 3.0 of a node's four cores, and runs have missed from 3.15.
So 32,000 should miss, and 27,000 is the rate that leaves some slack. These are estimates from 8.5 minutes. Keep the machine idle from the `sync` on. The run needs about 75 GB of disk.

```sh
flags="--profile larchmont --keys 900000000 --ledger /dev/shm/shop.ledger"
bin/larch bench --local --dir out/forty/shop $flags --cores 8 --load-only && sync
(sleep 30; bin/larch config set history 5m --addr "$(jq -r '.nodes[0].addr' out/forty/shop/cluster.json)") &
compare/spells.py bin/larch out/forty $flags --reuse --rate 30000 --warmup 25m --duration 15m
```
