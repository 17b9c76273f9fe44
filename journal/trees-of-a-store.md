# The trees stay, and a store-sized range asks them less

## The problem

With each store in one range and a cart in one entry, a cart still cost each replica about 130 µs, where 30,000 a second on four cores allow 90.
An independent review put 42 µs in look-ups, 27 in merges and 9 in saves. It found that followers had no buffer pool, that a search tested up to 15 filters,
and that a node which had once fallen behind with its merges never recovered.

## The measure

`BenchmarkCarts` in `statedb` takes three stores of 40 million rows through the shop's traffic in one goroutine, with 3/23 of a node's memory. It leads one and follows two.

```sh
go test ./internal/storage/statedb -run NONE -bench '^BenchmarkCarts$' -benchtime 1x -carts.seconds 450 -carts.save-bytes 400000
```

It keeps no history, so a save of 400,000 bytes stands for 1 MiB on a node, and 100,000 for 256 KiB. Its caches are warmer than a node's, where look-ups cost up to twice as much.
Unless a table says otherwise, figures are µs for one cart on one replica, from single runs on a shared AMD EPYC VM. The two builds of a pair ran at the same time.
Executing, which did not change, varied by 5% within such a pair.

## The roofline

Memory binds. A node has 6 GB of rows and a pool of about 2, so some pages must come from the kernel, at 2 µs for the call and 1 to check and search the page.

| What is read | Size on a node | Reads for a cart | Reads saved by a GB |
|---|--:|--:|--:|
| The newer runs of rows: the popular ones, and those of open carts | 0.5 to 1.2 GB | 7 | 6 to 14 |
| A leader's oldest rows | 2 GB | 2.2 | 1.1 |
| Open carts | 0.9 GB, and up to as much garbage | 0.9 | 0.7 |
| A follower's oldest rows | 4 GB | 1.3 | 0.3 |

So the pool takes them in that order, and about 3.4 reads, or 10 µs, remain. That is half of what look-ups now cost.

## What each change gained

| Change, by itself | Stage | Without | With | |
|---|---|--:|--:|---|
| Followers get locators and the pool, and merge rows in twos | Look-ups | 23.8 | 19.1 | Reads of files fell from 5.0 to 3.5. But the leader's oldest rows lost room, so its reads rose from 3.6 to 4.5, and merges from 6.6 to 7.0. |
| A table of tokens' stamps | Look-ups | 19.1 | 17.9 | |
| Each level's file is chosen once, by 16 bytes; files are written in aligned blocks of 256 KiB, and read without access times | Look-ups and reads | 20.8 | 18.7 | These were timed together. Merges fell from 6.7 to 5.7. |
| Prefetching a page's entry in the index before its read | Look-ups and reads | 17.1 | 16.8 | That is within the noise. |
| Saves of 1 MiB | Saves | 4.5 | 2.7 | The other stages did not change by more than the noise. |
| A short scan opens only the files that it can need | Executing a basket of single holds | 18.9 | 16.7 | The ids had 45 files. A day's have 330. |

A probe of 800 MB in the page cache, with the processor's caches cold, gave these for the blocks:

| Size of each write | Writing, ns a KB | Reading 1,000 bytes, µs | Without access times |
|---|--:|--:|--:|
| 65,000 bytes, as before | 495 | 2.7 | 2.4 |
| 64 KiB | 278 | 3.0 | 2.7 |
| **256 KiB** | 309 | 2.2 | 2.1 |
| 2 MiB | 2,647 | 1.7 | 1.9 |

These changes show only on a node, and were not timed alone:

- **Merges compete as soon as runs pile up.** They yielded until the journal had 576 MiB. Putting a merge off saves nothing, and every run that waits makes look-ups dearer.
  They now yield only until some tree that is being searched has twice the bytes at which it should have gone to a file. An import searches no rows, so it is as before.
- **At most two of the three merges are long.** A store's oldest run takes seconds to rewrite, in steps of half a millisecond. The third worker keeps the other trees' runs moving.
- **Saves are compared by a hash,** from format 11. A leader sent both followers every byte of its saves, only for them to be compared.
- **Saves of up to 512 KiB go to segments.** Above 64 KiB they stayed in Pebble, which copied them again and again.
- **Scouts make the second pass,** for the rows of a cart that ends.

### Tokens

Two thirds of the look-ups of ids were for tokens, though only a resent copy of a cart's command stores one. `Meta.LastToken` spares the look-up for any later stamp.
But with a day's window a tick lasts a minute, so one resend spoiled a minute.

| Option | |
|---|---|
| Look up only if a *resent* copy has stored a token with that stamp | It fails in an overload, when resends are constant. |
| A Bloom filter of recent tokens | It must be rotated, and sized for the rate. |
| **The latest stamp of the tokens that share a slot** | Chosen. It is `LastToken` 32,768 times over, and never needs clearing. |

The table is not replicated, so no answer may depend on it. One could: a faulty client might send a token again with a later stamp, and only a node that had restarted would find it.
So from format 11 a token answers only a copy whose stamp is no later than its own. Format 10 looks up as before.

### Indexes and filters

After ten minutes the shop's indexes and filters took 545 MB a node, and after forty 900, against a share of 683 MiB. Beyond the share whole indexes are evicted, a follower's first.
We met that cliff by accident, with a benchmark that had too many small files: a cart cost 101 µs, since each miss loads an index and lays out the tree again.

- The indexes now borrow what the journal leaves, up to a third of the memory. Twenty-three ranges use under a fifth of the journal's share.
- The filters of old ids shrink before any index goes, and come back when there is room.
- Those filters are *folded* before they are dropped: each two words become one. That needs no new format.

| Memory for the filters of old ids | New names that read a page, if some filters are dropped | If all are folded |
|---|--:|--:|
| All | 0.5% | 0.5% |
| A half | 50% | 4% |
| A quarter | 75% | about 25% |

With a day's names, 20 million in each store, a cart cost 35.4 µs against 35.1, and read 3.56 pages against 3.44. The kernel had all the files cached.
A name takes about 63 bytes on disk. Its index takes 0.7 in memory, and its filter 2.3 when whole.

## All together

| The benchmark, before and after | Look-ups | Reads | Merges | Saves | Executing | In all | Pages read from files |
|---|--:|--:|--:|--:|--:|--:|--:|
| Carts, in minutes 27 to 40, on a machine so busy that executing took twice its usual time | 48.1; 30.9 | 4.9; 7.5 | 10.0; 15.4 | 5.1; 4.9 | 18.5; 19.5 | 87; 79 | 8.8; 4.4 |
| Baskets of single holds, 550 a second in one followed store, in minutes 15 to 22 | 102; 38.5 | | 10.6; 11.9 | 9.3; 7.7 | 22.3; 16.7 | 145; 75 | 22.7; 6.0 |

The two builds of the first row ended at different times, and so met different loads: trust its counts more than its times. Merges did get dearer, since followers now merge rows in twos.
An earlier run of nearly the final build, on calmer cores, took 43.7 µs in those minutes, against 34.1 in the sixth to eighth.

Three nodes of four cores then took turns with and without most of these changes, on a 32-core VM. The last two, of segments and of short scans, were not in that build.

```sh
larch bench --local --profile larchmont --keys 69000000 --time-scale 20 --fill none --id-window 24h --warmup 25s --duration 20s --rate 30000
```

| Run | Without: CPU µs a cart on all nodes; p99 of reserves, ms | With | Seconds that the host withheld: without; with |
|---|--:|--:|--:|
| 1 | 417; 2,097, and only 18,064 carts a second | 287; 39 | 787; 494 |
| 2 | 315; 66 | 283; 23 | 363; 245 |
| 3 | 307; 76 | 269; 14, which held | 448; 8 |

No answer was wrong. The host was busy, and more so in the runs without, so the latencies prove little. The store was small and young, with 465,000 open carts.

## What lost, or was not built

| Idea | Why not |
|---|---|
| Merging everything in fours | 36.7 µs in all, against 37.4: what look-ups lose, merges gain. We kept twos where keys are sought, since a node's caches are colder. |
| `tree-bytes` of 4 MiB | 44.9 against 44.7. The trees had 13 runs in place of 8, since a save may merge only 12,000 pairs. |
| Testing four filters at a time, or sixteen | 37.2 and 37.4. We took eight. |
| A cache of hot rows | Not built. It must keep the 40-byte key, so an entry takes six times a packed row. The rows that it could hold are those found in the first few runs, for about 0.35 µs: we estimate a gain of 1 µs. |
| Open carts in a table of their own | Not built. A packed record takes about 85 bytes, and their tree now costs about 5 µs. A table might save 3, for a gigabyte that saves as much in the pool, and would need a checkpoint and a way to spill. |
| Mapping the files | Not built. It would save about 7 µs, but mapped pages count as the process's memory, and a fault holds a processor. |
| Recycling the pages that a scan reads ahead, and more room for the heap | Not taken. A node allocates about a kilobyte for a cart, and the collector did not show in its profile. |
| A filter of the rows that have expiries in a run | Not built, and the next gain for single holds. Settling a row reads a page of every recent run. |

The checksums in an earlier profile, 7%, were not the pages': those take under 1% of a node. They were most likely one routine verification, which is paced by the range's size and so comes in bursts.

## Wrong guesses

- That giving followers the pool would gain 11 µs, as in the prototype. It gained 3 to 5 here, since the pool is full, and what followers take, leaders lose.
- That `prefetch.Read(&word[0])` only prefetches. Indexing through a pointer to an array loads a byte to check for nil, so every filter was a stall, and the new search was 3 µs slower than the old.
- That a range which changes its role could keep its pages. Those of a former leader then kept the new one's out, which a test caught.
- That `lookups_total` counted look-ups. It took commands for those, and showed 100% as missing the pool.
