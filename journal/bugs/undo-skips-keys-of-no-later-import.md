# An undo skipped keys that only lay between those of a later import

**Found by** the author of the undo, and reproduced by an independent review of the operator's tools. After a wrong import of 100 keys and a later one of two others, one on each side, an undo skipped all 100.

**Cause.** Most rows that an import only confirms have no event. Its record had just its first and last key, so it stood for every key between them.

| Option | Why not |
|---|---|
| An event for each confirmed row | Each nightly file would flood the history and the feed. |
| Read the feed over the later import's bounds, and count its changed rows | It mends the reproduction, and fails as soon as two rows are only confirmed. |
| Events at both ends of each run of neighbouring keys | It is exact, but needs a format and new events, and a file with every other product would still flood the history. |
| The keys themselves, in the record | A record is kept for good, and a file has up to 900 million. |

**Fix.** The record has the hashes of the different starts of the file's keys, at the greatest length that gives at most 1,024 (`bulk/keystarts.go`). That is exact for a small file, and tells the stores of a large one.
A collision, or an earlier release's record, only makes the undo skip a key, and name it.

**Cost.** Up to 5.5 KB more in each import's record, which was about 0.6 KB. The importer reads again the blocks in which a start changes.
Two million rows, with one node and the importer on three cores of a busy machine, alternated three times: a first load took 2.0 to 2.3 s with 377cd68f and 1.9 to 2.0 s now.
A second took 1.8 to 1.9 s, and now 1.9 to 2.0 s.

**What remains.** A later file of over 1,024 rows still stands for other products that begin as its own do.

**Tests.** `TestUndoTakesBackTheKeysBetweenThoseOfALaterImport` and `TestTheStartsOfAFilesKeysDenyNoneOfThem`.
