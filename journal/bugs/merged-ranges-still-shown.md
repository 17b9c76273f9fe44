# `status` and the console showed ranges that had been merged away

**How it showed.** With one node cut off, `status` called merged ranges unavailable and advised `larch recover`. An open console counted five ranges where there was one.

**Found by.** Independent reviews of placement and of the console.

**Cause.** `status` fetched only the troubled ranges, so it never saw the sound one that had taken their keys. The heat map was written when no range ever went away.

**Fix.** Both now drop what a later descriptor has reclaimed. In the heat map, a merged range leaves its past to its left neighbour.

**Test.** `TestARangeThatWasMergedAwayIsNotUnavailable`, `TestAMergedRangeLeavesItsKeysAndItsPastToItsHeir`.

**Cost.** `status` fetches every descriptor while some range has no leader. An open console reads them all once a second while the directory changes.
