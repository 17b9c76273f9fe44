# An import refused an export

**Found by** an independent review of imports.

**How it showed.** An export with the key `north/Bolt M8  40` was refused, since the row "may be a key and a count with a decimal comma".

**Cause.** An export escapes what an import doubts, by one function. But this doubt, about reports with padded columns, was outside that function, and no seed of the fuzzer had such a key.

**Fix.** Only a file without a header can be such a report, so only there is the key doubted. Quoting the key instead would have left the exports that exist unreadable.

A tab or a no-break space around a key was also refused under an export's header, though trimmed under any other. Spaces of any kind are now trimmed alike, and the import says so.

**Tests.** `TestEveryExportImportsExactly`, which joins at random the fragments that any rule looks for, and `TestSpacesOfAnyKindAroundAKeyAreSpaces`.

**Cost.** None that we know of.
