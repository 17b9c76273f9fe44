# An undo took an empty id for none, and stopped for good at a huge count

**Found by** an independent review of the command line.

**How it showed.** `larch undo --id "$ID"`, with the variable not set, undid the latest import. And an undo that would take one count beyond 2^63 failed there on every run, with other keys left unreversed.

**Cause.** An empty string was the flag's default. A refusal for overflow was taken for a failure that a rerun could mend.

**Fix.** `undo` and `import` refuse an empty word for what chooses an import, a backup or a column. A key that would overflow is skipped and named.

**Tests.** `TestAnEmptyWordChoosesNoImportAndNoTime` and `TestUndoNamesAKeyThatWouldOverflowAndReversesTheRest`.
