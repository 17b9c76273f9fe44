# An aged node makes a quarter of the garbage, and looks in fewer runs

## The problem

[The long run](three-times-the-rate.md) missed its p99 at 500,000 commands a second, where short trials held twice that. Each node made 57 MB of garbage a second,
collected every 11 s, and marked for 85 ms. In a trace of one marking, the three processors that were left never ran dry, so Go polled its sockets only every 10 ms.
Each of a command's hops then waited 10 to 24 ms. So a marking delays far more than the quarter of the CPU that it takes would suggest.

## Measuring

We had no second quiet long run. The figures below are from that run's profiles, from `BenchmarkFortyMinutes`, and from two trials of under four minutes on
900 million rows with time scaled. The host took over a core during those, and the generator had too few. **So their latencies say nothing, and no goal is shown to be met.**

| | Minute 23, at 500,000 a second | Midway: minute 3, at 600,000, with 13 million holds | At the end: minute 2, at 500,000, with 1 million |
|---|--:|--:|--:|
| Garbage, MB a second | 57 | 29 | 15 |
| Seconds between collections | 11 | 25 | 33 |
| Marking, ms | 85 | 140 | 100 |
| Time in which one of three nodes marks | 2.3% | 1.7% | 0.9% |
| Look-ups, of the CPU | 17.8% | 20.5% | 11.7% |
| Look-ups that missed the pool | 11.5% | 4.8% | 1.9% |

The later two have far fewer ids, which flatters their last two rows. Collections are rarer, but we have not shown them to be shorter.

## The garbage

Each source is apart in a profile, so these are each change's own gain.

| Source | MB a second, before | After | How |
|---|--:|--:|---|
| Shipped saves, and their frames | 12.6 | under 1 | The frame is borrowed, and the save is copied to a recycled buffer. |
| Indexes, mostly for followers' audits | 10.5 | 1 | An evicted index is recycled, unless a scan has pinned it. |
| Pebble | 9 | under 1 | [Segments](journal-segments.md) |
| Writes' keys and ids | 3.6 | 0 | They lie in their call. |
| Lists of layers | 3.9 | 0.8 | A list has room at its front. |
| Memtables of audits | 3 | under 1 | Ranges pass them on. |
| Merges' buffers | 2.5 | 0.3 | They are recycled. |
| Followers' spans, the log's batches, term checks | 2.5 | under 1 | Likewise. |

We could have audited sixteen saves in a row, a sixteenth as often, and so have loaded fewer indexes. But a range that goes wrong would then be unnoticed for
thirteen minutes, and not for one.

**The bulk stays in Go's heap.** It has no pointers. A marking costs about 400 ns for each of some 200,000 objects, whatever their sizes, in misses of the cache.
What the bulk did cost was room, since the heap was given half as much again as was live. It now gets 448 MiB or a quarter, and the buffer pool has the rest: about 200 MB, by arithmetic.

## Look-ups

- **A run costs a look-up about 90 ns,** nearly all for the prefetch of its filter's word. We had [chosen the fan-in](wider-merges.md) for 25. A leader now merges in twos.
  In `BenchmarkFortyMinutes` it has 5.9 runs of rows for 8.1, and 5.7 of ids for 6.7, and a write costs it 3.3 µs for 3.0. We reckon the net gain at 1.3% of a node.
- **A level of several files was searched three times,** by whole keys, even if it had no filters. That was about 2% of the CPU. It is now searched by eight-byte heads.
- **Taking a page into the pool cost as much as reading it.** A crowded pool now takes one at its second miss. Taking every eighth miss failed the test in which ten busy
  pages must come in. We did not measure this by itself.
- **Settling is looked ahead,** in a second pass, as are the quantities at a hold's old and new expiry. That is for cold pages, and saves little: 4.1% of the CPU where
  the two took 5.2%, in trees that were smaller. A batch can still wait for the disk in three rare cases: a scan that goes beyond two pages of one file, a filter that errs when
  the scan asks whether a pair is hidden, and a new expiry that was guessed wrongly and then passes a filter.

## What lost

| | Result |
|---|---|
| [Syncs give up their processor at once](patches/syncs-that-give-up-their-processors.patch) | Switched every 10 s in one trial, the nodes took 9.27 cores with it and 9.09 without. Go's monitor fell from 0.024 of a core to 0.012. The latencies were too noisy to tell. |
| [Work of low priority pauses during a marking](patches/pause-while-marking.patch) | With a collection forced every 2 s, and switched every 8, the median second's p99 was 59 ms with it and 64 without, which is within the noise. In the trace such work had mostly stopped anyway. |

Both [lost again](the-aged-tail.md) on an aged store.

## What we got wrong

- The spare buffers gave way from the fullest list. Indexes come in few sizes, so theirs were dropped as soon as they came, and almost none was recycled. The oldest buffer now gives way.
- Whether a range was idle came to depend on the size of a spare memtable, which the whole process shares. A simulated test then failed once beside others, and never alone.
  We take that for the cause, and have removed it.
- `perf` on one process put Go's monitor thread at 7.6% of a node. The kernel's own count for that thread, in another trial, was under 1%.
- We thought that the generator grew dearer with age, since it cost 19 µs a command. But it took 9.5 cores in the long run's first minute and 9.7 in its last fifteen, and about ten at
  twice the rate. That is [packets and spinning threads](a-cheap-client.md). It lagged by 1.6 ms at the p99, so we left it alone.

## What is left

Merges are a tenth of the CPU, and an id is merged three to four times in forty minutes. The bytes that are kept have not changed. Two of the three trials at full size had spells in which
only writes waited, for 100 to 200 ms. Others were writing to and deleting from the same disk, and we did not rule out our own deletions of segments.
