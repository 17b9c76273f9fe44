# An import creates no key unasked, and never goes on across a loss

## The problem

An import guessed whether a key had once been something else. It knew the months of forty languages and fifteen code pages, and it asked the cluster for the codes that `pro-45` might
have been. It still took `pro-45`, `417` for `00417`, and a title among the rows. Meanwhile real files failed, one line a run: an independent review found 27 negative counts and 8 rows
without a SKU in a Shopify export of 1,732 rows.

All such damage has one sign, in any language: the key is new. Whether a new key is wanted is something that only the user knows, so the import now asks for `--create`.

## What was deleted, and what was kept

Other languages' months, all code pages but Windows-1252, and the look-up of likely codes are gone. A first load has no keys to compare with, and `--create` waives the comparison,
so the checks for titles, totals and unmistakable damage stay. The reader lost about 250 lines. The whole change still adds about 500, for the check of keys, the naming of all bad rows,
negative counts and the list after a recovery. We had expected it to shrink.

An export escapes each key that an import would doubt, and an import knew an escaped key by that same test. Doubting fewer keys would have made the last release's exports unreadable.
So in a file that begins as an export does, any quoted cell in the escaped form is now an escaped key.

We also tried a plain list in place of the tree of words for totals, to save 40 lines. It took a key's checks from 35–51 ns to 67–381 ns, and from 310 to 994 ns in Cyrillic. The tree stays.

## Finding the unknown keys without slowing the import

The refusal must come before any row is set, so every key is looked at twice. The figures are for a re-import of 3 million rows, in which a tenth of the counts change.
Three nodes and the importer shared three cores of a busy machine.

| Option | Time | Outcome |
|---|---|---|
| The last release, with no check | 1.7 to 2.8 s | |
| A scan of the file's keys | An export of them takes 2.8 s. | Not built: it would double the time. |
| A condition on each load | | Not built: it refuses only after other rows are in, and needs format 11. |
| `LoadCheck`, a read with a load's rows, which returns the missing ones | 2.2 to 4.2 s | Too slow. |
| The same, with the two changes below | as the last release | Chosen. |

We guessed that the nodes' second scan would be the cost. A profile put more of it in the importer, which decoded each block, encoded it again and collected the garbage, now twice.

1. The spool now keeps a block's keys and counts as a load carries them, so a block is sent without being decoded. That took the importer from about 2.8 to 1.7 s of CPU.
2. On the nodes, a quarter of a load's time went on copying each row's struct into an array. It is now filled in place, and a check decodes no row. We did not time this apart from the first change.

One garbage collection after the file is sorted then cut the importer's peak memory from 103 to about 87 MiB, which was measured by itself.

The final comparison alternated the two builds seven times, each on a new `larch dev` cluster. It gives medians, with the range of the wall times. The machine's other cores were fully loaded.

| 3 million rows | Last release | Now | Importer's CPU | Importer's peak memory |
|---|---|---|---|---|
| First load | 2.83 s (2.38–2.94) | 2.69 s (2.24–3.58) | 1.97 → 1.49 s | 103 → 82 MiB |
| Re-import, 21 runs | 2.48 s (1.95–3.27) | 2.52 s (2.00–3.16) | 2.12 → 1.78 s | 103 → 83 MiB |
| Re-import, shuffled | 4.16 s (3.92–4.64) | 4.02 s (3.24–4.57) | 4.20 → 3.67 s | 266 → 217 MiB |

A node of the last release does not know `LoadCheck`, so during an upgrade its keys are read one by one. A key that is deleted between the check and its load is created again.

## Negative counts

A row's stored count could already be negative, so a forced load only had to allow one. A leader of the last release would refuse it halfway through a file, and a huge one needed a new rule
against overflow. So it waits for format 11, and the importer asks for the format first. We rejected setting 0 and then adding the negative count: that is two writes, with two events for an undo to pair.

## After a recovery

The last release continued an import across a recovery wherever that could undo no sale. But it reported success for rows that it had passed, and that the recovery might have lost.
Now an import gets one error if its record's range, or the range of any row that it has claimed, may have lost writes since it last ran. `LoadCheck` carries each range's note of its latest loss,
which replaces the special case in reads of an import's record.

Refusing after any change of lineage would have been simpler. But a restore changes the lineage too, and a killed import finishes correctly in a restored cluster.

| Gap | How it is closed |
|---|---|
| A range of format 9 keeps no note of a loss. | It is taken to have lost writes in the latest recovery. So is a range that a node of an earlier release leads. |
| That doubt would end at `upgrade finalize`. | `larch recover` stores it in the key that the operator's word later replaces. A note in the range would differ between the replicas of a half-upgraded cluster. |
| An earlier release's `import` lacks these checks. | It writes its record before any row, and nodes refuse a conditional write of a record that does not begin with this release's mark. Its loads could not be refused, since they look like a Go program's. |
| A running undo could take back a lost row. | See [its page](bugs/undo-runs-across-recovery.md). |

Three things remain. A recovery that an earlier release made under format 9 left no note at all. While nodes of an earlier release still lead, they obey that release's `import`.
And `--again` is the operator's word that the file is current, so it sets every row afresh.

`larch recover` lists every import whose keys or record lie in a range that may have lost writes. We would have liked to leave out those that ended well before the loss, but a surviving replica can be of any age.
