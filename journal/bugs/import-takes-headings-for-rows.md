# An import took headings for rows, and rows for a heading

**Found by** an independent review of imports. Each of these exited with 0.

| The file | What showed | Cause | Fix |
|---|---|---|---|
| Macintosh line ends, with `--exact-keys` | No row was imported. | That flag kept every lone return for the sake of keys, so the whole file was its header. | Lone returns end lines if one ends the first. A header that still has one is refused. |
| `Item,418,417` below `SKU,417,418` | The rows below got another store's counts. | A second header was looked for only in rows that had failed. | Under a count's column that is named by a number, each row is asked first. |
| `South on January 8, 2027`, not above the first header | A product with 2,027 on hand | Only the file's head knew such dates. | Any row is refused whose count is the year of a date in its key. |
| `2027-03-02 00:00:00`, from pandas | A new product | No form of date had a time. | It is refused, except in an export. |

A second review added `8 January, 2027`, `3/2/2027 0:00` and `EAN13,418,417`. These rules know forms, so a title in a form that they lack still passes for a row.
`Spring range, 2027` is a footer in one shop and a product in another. It is now refused as a key that the cluster lacks, unless the run has `--create` (`TestADamagedCodeOrATitleBecomesNoKey`).

**Cost.** We first refused any time of day, and so time slots. Now only a slot at midnight needs `--exact-keys`. A product that is called `Item` cannot be imported from a table of numbered stores.

**Tests.** `TestLoneReturnsEndLinesWithExactKeysToo`, `TestASecondHeaderIsNoRowWhereStoresHaveNumbers` and `TestADatedTitleIsNoRowWhereverItStands`.
