# A rerun under another build missed the import's record

**Found by** an independent review of imports. d5ea168d imported a file with tabs and the key `"s1/Pan 12" deep"`. The same command under a later build set every count afresh, which brought back sold units.

**Cause.** A record's name ends in the start that the parsed keys share, and the rerun looked under two exact names. A change of the parser changed both.

**Fix.** The digest alone identifies an import, and the rerun lists the records under it. A token with a prefix cannot list them, so it tries every start of the least and the greatest key. That misses a record only if the other build read both of those keys otherwise within their shared start, or if the record is out of the token's reach.

**Cost.** One scan for each run, or with such a token one read for each byte of two keys.

**Test.** `TestARecordIsFoundWhateverItsEnding`.
