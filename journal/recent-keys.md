# A held row gets a short form, and a table of recent keys names a key's run

**Problem.** At [30,000 carts a second](carts-at-full-size.md), look-ups in saved runs, merges and saves took 65 µs of a replica's 118. We aimed at half.
**We missed that.** The benchmark fell by a fifth to a third. At full size the three now take 47 µs, on a machine where they had taken about 55 at 18,000 a second.

## What the long run showed

These are µs for one cart and replica, from profiles of all three nodes, at 18,000 carts a second and 900 million rows on a 2.1 GHz Xeon. Merges and saves include the history's.

| Minute | Look-ups | Of which pages from files; filters | Merges | Saves | Surveys | Routine checksum |
|--:|--:|--:|--:|--:|--:|--:|
| 4 | 20.0 | 7.1; 4.8 | 14.8 | 8.6 | 0 | 0 |
| 14 | 21.9 | 9.1; 5.3 | 21.5 | 10.2 | 0 | 0 |
| 23 | 24.0 | 10.2; 5.9 | 21.2 | 10.6 | 10.0 | 0 |
| 32 | 19.7 | 8.6; 4.5 | 26.8 | 11.1 | 5.7 | 0 |
| 38 | 23.9 | 10.2; 6.1 | 18.8 | 10.9 | 0 | 13.6 |

Surveys begin when the first cart is due, and come every 30 s. A checksum is a [chore](chores.md): it takes what is idle up to 60% of the processors, and a sixty-fourth beyond that.
At 30,000 it took 0.7 µs, so we left it alone.

## The changes

- **A short row.** A row that only embedded lines hold took eleven bytes, and ended otherwise than its neighbours. So a page wrote it and the next one in full, at about 24 bytes for 9.
  It now takes five or six, and ends as a free row does. The newer runs of a store's rows halved, and the buffer pool got the room.
- **A table of recent keys** for each busy tree. An entry of four bytes has a key's tag and the number of the save that last had it. A merge changes no such number, so it never touches the table.
  A full bucket forgets its earliest entry, and keeps the latest number that it has forgotten. So a table of any size is right, and a restart needs none. A node's tables took 155 MB.
- **Covered runs gather.** A run that the table reaches back to costs a look-up nothing. So saves wait unmerged until they fill a file, and files until the table loses sight of the oldest.
- **A follower keeps its indexes.** One that paused for two seconds lost them, and loaded each again by itself. That was up to 1.3 µs in one profile, and was not timed alone.
- **Filters fit their files.** Each had room for an eighth too many keys, and a run's last file had a full-sized one. This was not timed alone either.

## What each gained

```sh
go test ./internal/storage/statedb -run NONE -bench '^BenchmarkCarts$' -benchtime 1x -carts.save-bytes 400000 -carts.stores 1 -carts.seconds 1140
```

Builds took turns three times on an AMD EPYC VM, beside a cluster on other cores, and its host was busy. Figures are µs for a cart on one followed store, in minutes 13 to 19.
Executing did not change, and shows the noise. The temporary folder must not be in memory: `tmpfs` refuses reads that must not wait, and look-ups then count as executing.

| Each adds to the one above | Look-ups | Merges | Saves | Executing | Pages read | Bytes written |
|---|--:|--:|--:|--:|--:|--:|
| Before | 19.4, 17.3, 17.8 | 11.3, 9.4, 10.3 | 3.7, 3.1, 3.3 | 15.5, 13.3, 14.1 | 3.79 | 1,888 |
| The short row | 15.6, 15.9, 15.0 | 6.7, 6.7, 6.3 | 3.4, 3.5, 3.3 | 14.1, 14.2, 13.6 | 2.64 | 1,191 |
| The table, and the small changes | 13.5, 13.6, 12.9 | 6.1, 6.3, 6.1 | 3.6, 3.6, 3.4 | 13.1, 13.2, 12.7 | 2.60 | 1,174 |
| Covered runs gather | 14.4, 14.2, 14.1 | 5.7, 5.4, 5.3 | 2.1, 2.1, 2.1 | 13.8, 13.9, 13.6 | 2.50 | 860 |

The short row's figures are flattered, since it also put the rewriting of the oldest run off beyond those minutes. Over 40 minutes that should come about half as often.

| The same sitting: all but executing | Before | After |
|---|--:|--:|
| Three stores, one of them led, in minutes 4 to 6 | 26.3, 26.4, 25.8 | 20.6, 20.3, 19.0 |
| One store with a day's names, 20 million | 28.9, 27.1, 27.2 | 21.7, 22.5, 22.5 |
| Baskets of single holds, in minutes 13 to 20 | 77.7, 73.1, 78.7 | 72.6, 66.7, 63.4 |
| Three nodes without a rule, 500 ranges and 7,500 carts a second: all their CPU for a cart | 822, 945, 992 | 854, 862, 944 |

The last row shows no change. Its p99 of reserves was 211, 13 and 15 ms before, and 107, 137 and 12 after. The generator lagged in each bad trial, so those say little.

Two clusters of six full stores and two cores a node also ran side by side, once. Look-ups fell from 28.8 to 22.2 µs, of which choosing a run fell from over 6.7 to 5.2, and 19% missed the pool, for 25%.
Merges took 13.7 µs in both: about 6 of that was the history's, and one minute has too few large merges for a fair sample.

## At full size

The aged store of the long run then took 30,000 carts a second for three and a half minutes, once, on the Xeon. Nothing was refused, and none of 136 million answers was wrong.
The nodes used 9.5 of their 12 cores, or 106 µs for a cart and replica. **The p99 of reserves was 44 ms, so the rate did not hold.** Calm stretches had 13 to 16 ms.
The worst had syncs of 20 to 190 ms on all three nodes at once, on a device that other programs were using too.

| What stands in the way | µs | Why |
|---|--:|---|
| Pages from files | 9.3 | 2.8 reads of 3.3 µs. The pool has 2.1 GB for 6 of rows and 1.2 of carts. A gigabyte saves about one read. |
| The rest of 15 searches | 11.0 | No stage has over 2.7. Each touches one or two cold pages of memory, at about 85 ns. |
| Merges | 17.9 | About 6 are the history's, and some were left from filling the shop. A row costs about 100 ns to merge, and a name 200. |
| Saves | 8.8 | About half is the history's. |

## What lost, or was not built

Only the first row was built. The other figures are estimates from the profiles.

| Idea | Why not |
|---|---|
| Letting runs gather in a tree with single holds | Settling a row scans every run. Executing rose by 17 µs a basket, and saves fell by 6. A tree that has one scan for 256 pairs now counts no run as covered. |
| A filter of the rows that have expiries in a run | Half of the scans are of rows that are in nearly every run. It would spare about three seeks of nine, or 3 µs of a basket's 90. |
| A table that names the run, as in SlimDB | Each merge would have to rewrite its entries, and a restart to rebuild it. |
| A cache of hot rows | It would gain about 1 µs, as [we thought before](trees-of-a-store.md). |
| Young carts in the buffer pool | Beyond their first minute, a byte saves less there than in a leader's oldest rows. |
| Leaving the newest runs out of a merge with the oldest | It would save 0.4 reads, and cost most of that in merges and memory. |
| Files of 32 MiB | Fewer descriptors, but deleting a large file stalls the log, and a full disk needs room for one. |
| Mapping the files | It is still the only way to save 6 µs at once, and still breaks the bound on resident memory. |

## Wrong guesses

- That the table would be the large gain. We found the row's encoding by chance, while we waited for a run.
- That a binary search would place a cursor quickly among a hundred. It took 77 ns on a crowded machine, and slowed the narrow merges, whose later files wait too. Counting replaced it.
- That a tree should shrink its table only at a quarter of the rate. After a split the left half kept all the memory, which a test showed.
- That tighter filters could only help. A pass had been hiding behind their slack that it gave an archive small pages, and so a larger index.
