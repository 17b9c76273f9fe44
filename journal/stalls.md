# Bulk writes take turns at the disk, because the log's syncs waited behind them

## The problem

With the shop's carts at a modest rate and half of the cores idle, writes stalled for about 100 ms now and then, while reads hardly noticed.
[That decided most misses](one-entry-carts.md#what-one-entry-gains-by-itself) of the p99. The histograms of the stages are sampled and have no times, so they could not say why.

## How we found it

A leader now reports every entry that took 20 ms, in three stages, at the cost of one reading of the clock for each entry. The node keeps those
at `/debug/slow`, and marks them in Go's execution trace. We traced three four-core nodes with 20 million rows for 31 s, in three runs each at
9,000 and 18,000 carts a second, and listed what had taken over 10 ms during each bunch of slow entries: system calls, locks, running goroutines and
collections. The VM's host was busy, and made it wait for a processor for 200 to 640 CPU-seconds in each run.

These are the four worst bunches of the calmest run, at 9,000, in ms:

| Slow entries | Ranges, of 23 | Queue, replicate, apply of the slowest | The log's sync | Beside it |
|--:|--:|---|--:|---|
| 101 | 23 | 45, 45, 2 | 45 | A run's last sync, 80 |
| 69 | 23 | 66, 2, 5 | 58 | The sync of the runs' folder, 42 |
| 69 | 23 | 43, 2, 7 | 46 | The deletion of a run, 45 |
| 69 | 23 | 1, 41, 1 | 41 | A run's last sync, 26 |

A stall strikes every range on every node at once, and its time is in replicating, or in the queue behind two uncommitted entries. A write that comes
just after a sync has begun waits for that and for its own, so a sync of 45 ms is a stall of 90. In three runs there were also spells of 10 to 17 s in which
the log's syncs took up to 180 ms. Pebble was then writing about nine tables a second on each node, against one or two otherwise.

**A sync waits for everything that its device has been given.** Each writer began the write-back of every 512 KiB at once, which we believed kept the log's syncs short.
But it never waited for that. So three compactions, a flush and Pebble's compaction could each hand the device 4 MiB, on each of three nodes, and the log's next sync paid for it all.
The replicas of a range apply the same writes, so they tend to flush and compact at the same moments. A majority should then be slow together even on separate disks, which we did not try.

Deletions do the same on a file system that discards. The state store paced its own, but the log's surplus segments, of 16 MiB, went one after another.

## The options

| Option | Verdict |
|---|---|
| A fixed rate for bulk writes | Not built. It is a guess about the disk: too low for an import, or too high for a slow volume. |
| Wait for each write-back, without a sync | Not built. A device with a cache accepts the data at once, and the log's sync still has to flush it. |
| A piece for each sync of the log | Not built. It needs a timer for when the log is idle, and couples the two. |
| **One piece at a time is synced, and sized by how long that takes** | **Chosen.** The device sets the pace, and there is no timer. |

[Package `diskturns`](../internal/storage/diskturns/diskturns.go) wraps the node's file system, so no writer knows of it. A piece has 256 KiB to 4 MiB, and should take 3 ms, or six of the log's quickest syncs.
With four in place of six, a model of a disk with syncs of 3 ms gave bulk work 52% of its bandwidth, and with six 58%. That is the cost on such a disk.

## What it gains by itself

`go test ./internal/storage/diskturns -bench .` has three logs, each beside four writers of 4 MiB files. This is four runs on a busy VM with a quick disk:

| | The p99 of a log's sync, ms | Bulk work, MB/s |
|---|---|---|
| Writing back at once | 12.7, 10.5, 11.7, 12.7 | 1,530, 1,760, 1,460, 1,440 |
| Turns | 6.9, 2.4, 3.1, 3.4 | 1,200, 1,800, 1,500, 1,350 |

**The shop itself has not been timed with and without the turns**, so we do not know how many of its misses they end.

## In a run of 40 minutes, the long syncs were other programs'

Two of three short trials at 26,250 carts a second had then [missed with idle CPU](carts-at-full-size.md), and syncs of up to 96 ms. So we watched a run at 18,000 with 900 million rows a node,
and read the device's counters every 5 ms for most of it. The three nodes shared a virtual disk with one queue, under ext4 with no journal and with `discard`.
They wrote 200 MB and deleted 155 MB a second, and the device was busy half of the time.

| One node's 2.56 million syncs took up to, ms | 0.4 | 1.6 | 3.2 | 6.4 | 12.8 | 25.6 | 205 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Share, % | 85.5 | 95.6 | 98.9 | 99.92 | 99.995 | 99.997 | 100 |

It had 93 syncs of over 20 ms. A bunch of them put the p99 of writes for its ten seconds at 57 to 182 ms.

| Syncs | Beside them | Cause |
|--:|---|---|
| 28 | 1.8 GB of writes in 1.5 s | A `sync`, of tools that had just been installed |
| 16 | 600 s later, to within the kernel's period of 5 s | The generator's ledger, which grew by 1.2 MB a second and was never synced. We had predicted that moment. |
| 16 | About 600 MB of writes in 0.6 s | Another write-back in bulk |
| 11 | Five seconds apart, for half a minute | By that period, the kernel's write-back of files that had turned ten minutes old |
| 11 | Reads of 15 to 35 MB, half a megabyte at a time, at 100 to 250 MB a second | Probably programs that were run for the first time, and that the VM's host had to fetch |
| 4 | Writes of 30 to 125 MB at once | Probably the write-back of binaries. A node's turns have at most 4 MiB. |
| 7 | Not sampled, or nothing plain | Unknown |

This kernel keeps dirty pages for 600 s. The short trials had followed a build, which leaves about a gigabyte in Go's cache, so we suspect the same of them, but did not run them again.
The generator now syncs its ledger every second.

**The nodes' own bulk work costs up to 6 ms, as the turns intend.** Three nodes each take a turn of 3 ms. Every 17 s all three delete about 850 MB each, at the same time, presumably
after a flush of the state. For those two seconds the device is 80% busy, against 37 to 46%, and takes a fifth fewer syncs. Reusing the files of runs would spare it the discards, and [was done later](bytes-and-syncs.md).

## Wrong guesses

- **That the VM's disk had a rate limit**, since 100 ms is a common period for those. Where we could test it, it took 800 MB/s without a pause.
- **That the file system's journal commits held the log up.** This one has no journal. The period of five seconds was the kernel's write-back.
- **The collector, a lock, and surveys of carts.** A marking was among the three longest things in one of the thirty worst bunches, and a survey in none. The one lock was Pebble's, behind a flush that the disk had held up.

## What is left

- A device can stall by itself. In the calm run above, one deletion of at most 4 MiB took 45 ms. Nothing in a node can hide that while a majority shares the device.
- With a range for each store, most saves are over 64 KiB, and so stay in Pebble and are copied by its compactions. Turns spread that work, and do not remove it.
- Followers that are behind took turns of 10 ms and more at a processor. [That is mended too](admitting-carts.md).
