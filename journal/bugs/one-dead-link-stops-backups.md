# One node that the operator's machine could not reach stopped every backup

**Found by.** An independent review of the operator's tools, on real processes.

**How it showed.** The nodes reached each other, so that node went on leading. `larch backup` said that a range had no leader, `--follow` never got a base, and a large import of new keys set no row.

**Cause.** A backup asked the leader itself for the index that an image must have reached. An import took its splitting ahead, which also goes to leaders, for a necessity.

**Fix.** If no leader answers, the backup begins a cursor over the range's keys through a follower's node. That empty sweep reaches the leader, and returns its newest logical time.
The follower's image must have come as far. An import that was not given `--ranges` goes on without its splits, and says so.

**Considered.** The ends of a majority's logs would do without the leader, but miss a merge. Passing admin calls between nodes needs a new message, which the last release's nodes lack.

**Cost.** Such a range takes one more entry, and the import first waits for its splits in vain. `larch split` itself still needs a link to the leader, and now says that.

**Test.** `TestAnImageNeedsNoLinkToTheLeaderAndYetHasItsWrites`. The import's part was run only on real processes, behind a firewall.
