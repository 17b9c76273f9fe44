# An import took a title for a header, and swapped keys and counts

**Found by** an independent review of imports.

**How it showed.** Under the title `Bestand;Filiale Nord`, the row `10023;5` set the key `5` to 10,023. With the real header below the title, the file was refused for a wrong cause.

**Cause.** Any two cells of which one was named like a count passed for a header, and the first such line won.

**Fix.** A line that does not also name the key gives way to a header between it and the first row. If there is none, it has two readings. Those agree if the count is second.
If the count is first, and the first row also reads as a key and then a count, the file is refused, and the message offers `--count`.

**Tests.** `TestALineThatMayBeATitleOrAHeaderIsRefusedIfThatMatters`, `TestEveryTitleIsNamed` and `TestNoWayOfSavingATableGivesOtherRows`.

**Cost.** A file of numeric keys, with the count first and an unusual name for the key, needs `--count`.
