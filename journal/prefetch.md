# Every replica looks rows up ahead of applying

**Problem.** With 900 million rows a node, half of the shop's commands are for rows that are not in the row cache. `9965a09` looked each up on an
apply worker, one after another, so a whole range waited for each. It held 10,000 commands a second on three four-core VMs, and collapsed at 40,000.

We built two designs.

- **Prefetch** (`05d073d`). A cold read is looked up while its leader is being confirmed, and a write's row while the write is being replicated.
  Whatever committed entries still lack is fetched together, before they are applied. All of this runs on workers of its own.
- **Look up once** (`4662fe9`, removed in `c302658`). A leader applies 200 ms before its followers do. It sent them, outside the log, the row that each request
  had found, and they wrote without reading. A report that was late or lost cost only the usual look-up.

## Measured

These are trials of 20 to 45 s on 900 million [packed](packed-rows.md) rows, with the holds of a long run. A, B, C and D are sets of three VMs. The sets differ by
more than the designs do, so B and C changed places. Each cell is the p99 of writes, and the CPU a command.

| Commands a second | Prefetch | Both | Look up once |
|--:|---|---|---|
| 30,000 | A: 26 ms, 156 µs. C: 34 ms, 158 µs | B: 19 ms, 152 µs. D: 21 ms, 147 µs | |
| 40,000 | B: 59 ms, 130 µs. C: 34 ms, 120 µs | B: 28 ms, 125 µs. C: 34 ms, 107 µs | D: 62 ms, 126 µs |
| 55,000 | B: 113 ms, 107 µs | C: 51 ms, 88 µs | D: 93 ms, 103 µs |
| 70,000 | B: 119 ms, 92 µs | C: 29 ms, 81 µs | D: 130 ms, 84 µs |

With prefetch, the apply stage averaged 0.3 to 1.6 ms, and one or two look-ups a second were unforeseen. Without it the stage took 3.8 ms, and the median write
twice as long. Reports saved a quarter of all look-ups: only a quarter of commands write, and most writes follow a read of the same row.

Before rows were packed, a quarter of look-ups reached the disk, and no design held 30,000 a second. In one round just after a restart, the p99 of writes was 114 ms with
reports alone, and about 240 with prefetch, with both and with neither.

## Why prefetch alone

**Both together were the fastest**, by 4 to 11% of the CPU on the same machines, and usually in the tail. We gave that up. With reports, a row that is wrong on the leader, by a
bad bit or a bug, is copied to every follower at its next write. The checksums then agree, and the right count is gone. Without them, each replica works out its own state,
and a checksum names the one that differs. A report could carry a hash for followers to check against a sample of their own rows, but that would find such a fault only after it had spread.

## Wrong guesses

- That parking a range until its plan was fetched would cost nothing. Most plans have one or two keys, and the two hand-offs cost more than the look-ups. The first version collapsed
  between 30,000 and 60,000 a second. Small plans are now fetched by the apply worker itself (`b1af452`).
- That a look-up in the page cache was cheap. It took 60 to 70 µs, of which 17 were the block cache's search for something to evict. Evicting in bulk, blocks of 2 KB and
  filters above the bottom level brought it to 54, and pages to between 33 and 50.
- That look-ups were what limited the rate. Once they were out of line, [the callers' packets](crowded-nodes.md) were.

**Superseded.** [Look-ups became cheap](rows-in-files.md), and the plan of look-ups was removed. A node now asks the kernel to read ahead only while its page cache is missing rows.
