# After a recovery, `import --again` left out the lost rows

**Found by** an independent test of the operator's tools. An import was interrupted, and `larch recover` lost some of its rows but kept its record.
`import --again`, the documented remedy, exited 0 with 2,576 and 3,384 of 15,000 sampled keys still at 0. The last release does the same.

**Cause.** `--again` continues an unfinished import, so that a careless retry undoes no sale. It believed the record's `Done`, whatever had happened to the rows since.

**Fix.** `--again` starts afresh if the import began in another lineage of the feed, or if its record may have been set back. It goes by the cursor of the import's origin,
since every run overwrites the lineage in `Active`. If it cannot learn the present lineage, it fails. An import that began after the recovery is still continued.

**Cost.** A restore changes the lineage too, as does a recovery that loses none of the file's keys. `--again` then sets every row, where it used to continue.

**What stays.** A run without `--again` does not set rows that a recovery has lost. It cannot tell a lost row from one that was sold from, and `larch recover` has named those keys as at risk.

**Test.** `TestAgainSetsEveryRowOfAnImportThatBeganBeforeARecovery`. On real processes, the case above now sets all 1,500,000 rows.

**What failed.** It first asked for the lineage at the record's key, which a token with a prefix may not follow. An independent review found that (`TestATokenWithAPrefixGoesOnWithAnUnfinishedStockTake`).
