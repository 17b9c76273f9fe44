# A file's head decides its layout, and whatever could mean two things is refused

**Problem.** An independent review saved 52 files as shops and spreadsheets do. `950f4fe` misread 15 in silence, and refused 19 ordinary ones.
`KET-2;12,00` became the key `KET-2;12` with none on hand, a space after a SKU made a second product, and a row of totals became stock.
A feed of 0, 25, 0 ended at 25 and succeeded. Ten nightly imports took 64 ranges to 148.

## Reading

| Option | Why not, or why |
|---|---|
| Flags for the separator, the header and the encoding | The defaults would misread as before. |
| Take the commonest separator | `KET-2;12,00` has one of each. |
| Find the line that names the columns, under whichever separator does that, and make every row fit it | Chosen. Titles, swapped columns and `sep=;` need no rules of their own. Without a header, the first row must be a key and a count in exactly one way. |

Counts follow the same rule. Each is read with a point and with a comma as the decimal mark, and is taken if the valid readings agree.
We were tempted to take `1,250` as thousands, since a count is whole. But it may be 1.25 kg, so it needs `--decimal-mark`.

Decoding is `BOMOverride` from `x/text`, and nothing guesses a code page. Keys are bytes to the cluster, so one with its accents apart is refused and not
normalized: we cannot know which form the shop's checkout sends. Totals are known by a list of words, so one in another language passes.
We did not test whether the last count is the sum of the others, since 1, 2, 3 is a fair file.

## Exports

A key must come back exactly, stay text in a spreadsheet, and never be confused with a key of an earlier export, which may be any bytes.

| Option | Why not, or why |
|---|---|
| Quotes alone | A spreadsheet runs `"=1+1"`. |
| An apostrophe alone | Earlier exports wrote the key `'=1+1` just so. |
| Another header, or a third column | Changes what every reader of exports parses. |
| An apostrophe, percent-encoding, and quotes that CSV does not need | Chosen. Earlier exports never quoted such a cell. |

An export escapes whatever an import would doubt, by the same function. `FuzzExportedKey` checks both kinds of export. Eight keys, five of them with formulas, came back unchanged through LibreOffice.

**One case cannot be told apart.** An earlier export of a key that ends in a space is, byte for byte, a file with a stray space. It is trimmed, and the
import says so and names `--exact-keys`. It is refused if the cluster has the key as written, which is asked about the first 1,000 tidied keys.

## Running it again

Forgetting a record once another file has been imported would mend 0, 25, 0. But it would still skip 0, 0, and a late retry would undo sales.
Only the caller knows a new delivery from a retry, so `--id` says which, and a skipped run fails with a status of its own.

The columns chosen are part of the record's name. At first `--exact-keys` and `--decimal-mark` were too, but then a retry with one flag more
would start afresh. They are now kept in the record, and a run that differs is refused.

The ranges grew because each night's file gave slightly different split keys. Now a range is split only if it would get two shares of the rows.
Ten files of 400,000 keys, each without another 1% of them, left 16 ranges every night.

## Speed

We kept `encoding/csv`, which is half of the parsing, and paid for the new checks elsewhere. Times are for reading, checking and sorting, on four
cores of an AMD EPYC that other work shared. The builds took turns.

| Step, against `950f4fe` | 100,000 rows in order | 5 million in order | 5 million shuffled |
|---|--:|--:|--:|
| The checks, and a sort by eight-byte abbreviations | +30% | +27% | +32% |
| A radix sort instead, with its memory reused, and a short path for plain counts | +20% | -13% | -27% |
| Parts of a piece parsed in parallel | -35% | +13%, in much noise | -23% |

We had expected abbreviations to win. But the eight bytes after the shared start hold only the store, so most comparisons still read the keys.
Smaller pieces would have been simpler than parts, but cut other blocks than earlier records count. For ten million rows, in either order, the blocks are the same as before.

At the end, with a fresh process for each of 5 to 41 runs on a very busy machine, in ms:

| Rows | `950f4fe`: median (range) | Now |
|---|--:|--:|
| 100 | 1.4 (0.6 to 8.5) | 0.5 (0.3 to 1.0) |
| 10,000 | 6.0 (4.0 to 13) | 6.9 (4.8 to 13) |
| 100,000 | 32 (22 to 43) | 33 (24 to 49) |
| 100,000, shuffled | 62 (45 to 95) | 44 (32 to 69) |
| A million | 270 (244 to 374) | 206 (156 to 334) |
| A million, shuffled | 654 (492 to 1,014) | 425 (343 to 614) |
| A million, every key with Cyrillic and a space | 293 (234 to 388) | 350 (228 to 404) |
| A million, every key three words without a digit | 257 (208 to 303) | 349 (225 to 380) |
| Ten million | 1,388 (1,262 to 1,836) | 1,210 (991 to 1,403) |
| Ten million, shuffled | 6,273 (5,420 to 6,506) | 4,502 (3,918 to 5,060) |

So sorted files whose every key needs the slower tests are still read more slowly. The Cyrillic one took twice the old time until each character's verdict was remembered.

An independent review then measured CPU time for sorted files: medians in ms of 5 to 41 fresh processes, taking turns, with a load of 60 to 270. Single runs varied by a third or more.

| File | `950f4fe`, and then the build above | `950f4fe`, and then with totals in a tree of letters |
|---|--:|--:|
| 10,000 rows | 6.3, 10.1 | 7.0, 10.2 |
| A million | 421, 399 | 363, 403 |
| A million barcodes | 371, 395 | 259, 308 |
| A million with Cyrillic | 477, 910 | 402, 563 |
| A million of three words | 472, 663 | 390, 433 |

The test for totals had taken a third of the last two. The second column also has [more checks](bugs/import-takes-leavings-for-keys.md). So sorted files then cost 10 to 45% more CPU than they did.
To parse in parts only a file of one large piece gained nothing (9.5, 398, 346, 592 and 496 ms), and was dropped.

### Closing the gap

We had blamed the checks, but most of the loss was fresh memory: each row was kept in its part's sorter and again in its piece's. These are ratios of CPU time to `950f4fe`'s,
from medians of 3 to 45 fresh processes that took turns on a busy machine. Each step includes those above it.

| Step | 10,000 rows | A million | Cyrillic | Three words |
|---|--:|--:|--:|--:|
| Before | 1.06 to 1.20 | 1.28 | 1.40 | |
| Rows go straight to the spool while they are in order, and are read back at the first that is not | 1.31 | 0.68 | 0.94 | 0.98 |
| A small piece is parsed by one goroutine (the large files' code is the same, which shows the noise) | 1.19 | 0.70 | 1.15 | 1.12 |
| No decoder without a byte order mark, and a tighter loop over a key | 1.19 | 0.61 | 0.70 | 0.78 |
| The file's size chooses the buffer, which spares a small file a garbage collection | 0.57 | 0.58 | 0.68 | 0.69 |

Parsing a piece's parts at once doubled the CPU for 100,000 rows (63 ms against 32), so that went altogether. At the end, in ms of CPU:

| File | `950f4fe`: median (range) | Now |
|---|--:|--:|
| 10,000 rows | 8.0 (5.4 to 11) | 4.6 (2.5 to 11) |
| 30,000 | 15.5 (9.1 to 26) | 17.9 (11 to 30) |
| 100,000 | 36 (24 to 47) | 42 (25 to 52) |
| 300,000 | 107 (79 to 122) | 117 (75 to 153) |
| A million | 653 (591 to 681) | 371 (248 to 410) |
| A million barcodes | 544 (447 to 627) | 342 (306 to 418) |
| A million with Cyrillic | 647 (583 to 792) | 479 (409 to 564) |
| A million of three words | 717 (650 to 778) | 489 (419 to 538) |
| A million, with a row out of order late in each piece | 936 (764 to 1,048) | 862 (693 to 944) |
| A million, shuffled | 1,600 (1,520 to 1,739) | 1,130 (1,007 to 1,330) |

So a sorted file of 30,000 to 300,000 rows then still cost 10 to 15% more, which is 2 to 10 ms. Its profile is flat: `encoding/csv` takes 35%, and the checks of keys 20%.

Rows whose quotes only enclose whole cells now bypass `encoding/csv`, and a fuzzer compares the two readers. We had only ever timed files without quotes. One with quoted keys and no header
took 75 ms more, at any size: the search for a header tried tabs, with which each of 30 lines ran on for 64 KiB. These are medians of 21 fresh processes in turn, on a busy machine, in ms of CPU:

| Rows | `950f4fe`, and now | With quoted keys |
|---|--:|--:|
| 30,000 | 17.5, 18.1 (19.3, 19.2 in 151 runs) | 22.5, 19.2 |
| 100,000 | 43, 37 | 45, 38 |
| 300,000 | 130, 98 | 143, 93 |

Ten million rows are read and sorted in 1 s, or in 3 s if shuffled, on four cores of a busy AMD EPYC. To measure that, run
`go test ./cmd/larch/internal/bulk -run '^$' -bench Check`.
