# An import took what reports and databases leave in a file for keys and counts

**How it showed.** Of over a hundred files written as ERPs, databases and spreadsheets save them, these were imported without a word:

| Row | Became |
|---|---|
| `A-1 12,00`, from a sheet saved with spaces | The key `A-1 12`, with none on hand |
| `NULL,17` from a rollup, `*` from an ERP's total, `\N`, `nan`, `########`, `Record count:` | Stock |
| `4006381333931.0` from pandas, `"4,006,381"`, `'A-1'` | A second product |
| `12,4006381333931` or `HDR,20270108`, with no header | A barcode or a date for a count |

A DOS end-of-file mark, a rule of dashes and the zero `.0000` were refused. A header in Windows' code page was refused without its cause, and one message expected 3 cells but found 3.

**Found by** an independent review.

**Fix.** The first kinds are refused with their line and cause, and so are escaped in an export. The second are taken, and the messages are mended.

**Test.** 19 more cases in `files_test.go`, which all failed before.

**Not covered.** A scanner's list with `A-1,1` once for each unit is taken as one row that repeats. Text that was decoded wrongly before it was saved (`KÃ¤se`) and dates in other languages (`02. Mrz`) pass as keys.
And a record's name ends with the start that all keys share, so adding `--exact-keys` to a file that has a space before a key begins a new stock-take.
