# A spreadsheet changed an export's codes, and the saved file was refused

**Found by** an independent review from outside, with LibreOffice. It saved `90.750` as `90.75` and `12E3` as `12000`. It also dropped the quotes around an escaped key, and an import then refused the whole file.

**Cause.** An export escaped the keys that looked damaged already, and not those that a spreadsheet would damage. An import took a file with an export's header and line feeds for an untouched one,
where an escaped key always has quotes.

**Fix.** An export also escapes what a spreadsheet reads as a value (`bulk/values.go`). An import takes a cell without quotes if it is spelt exactly as an export would escape its key.
Only exports that escaped nothing could mean such a cell literally, and the manual has always sent those to `--exact-keys`. Without that flag the row is counted as tidied, as a stray space is.

We rejected escaping every key that has no letter: `17/4006381333931` is safe in a spreadsheet, and each program that reads exports would have had to decode it. Keys of only digits stay bare for that reason too, as documented.

**Cost.** A program that reads exports meets more escaped keys. In `BenchmarkAppendKey`, on a busy core, a key that begins with a letter takes 145 ns as before. One that begins with a digit takes 30 to 200 ns more.
Without the checks before the patterns, `00417-B` took 2,300 ns in place of 250.

**Test.** `TestAnExportSurvivesASpreadsheet`.
