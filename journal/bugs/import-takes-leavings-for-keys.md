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

**Mended later.**

- A scanner's list with `A-1,1` once for each unit was read as a count of 1. `950f4fe`'s manual said only that a key with two counts is refused. Now any key on two rows is, unless both say 0.
  Refusing only repeats of 1 would have missed a list of cases of six.
- `KÃ¤se` passed. A key is now refused if, saved in Windows-1252, it would be valid UTF-8. That is also true of `NESTLÉ®` and `2×½`, so keys with `É`, `×` or `ß` are spared.
- `02. Mrz` passed. No rule of shape tells it from `02. Red`, so the list of months has seven languages.
- [`--exact-keys` could rename the record](import-flag-renames-record.md).

**Not covered.** Text that was decoded by another code page, and months in other languages or that are also words, such as `set`.
