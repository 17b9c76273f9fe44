# After a restore, a part sale under a reused name said `OK` and sold nothing

**Found by** an independent review of carts after a recovery. d5ea168d has it too.

**How it showed.** Under `backup --follow`, a cart sold a part and ended. After the id window a new cart took its name. Once restored, the new cart's part sale was taken for a repeat of the old one's.

**Cause.** No change says what its range has forgotten, so a restore remembers all that its base did. The old cart's receipts came back beside the new cart's record.
So did a recovery's spent gap, which made a later commit sell nothing.

**Fix.** An ending is final, and so is having receipts. A record that lacks either after one that had it is therefore another cart's, and the restore drops that name's earlier receipts (`rollforward/reuse.go`).
That mends the last release's backups too. A name that has only refusals now keeps their time, by which it knows a spent gap.

**What failed.** We first had the whole range forget as far as the old cart. A second review showed that format 9 can hide a split, so that the slower half forgot ids of half a second before.
It also found that a restore no longer cut at a merge beyond its cutoff, as d5ea168d did, which shortened that half's carts by 55 s.

**Tests.** `TestARestoreGivesNoCartTheReceiptsOfAnEarlierOne`, `TestAGapThatARestoreRevivesDoesNotConcernANameThatWasRefusedSince` and `TestALaterMergeShowsFormat9WhereClocksHadParted`.

**Cost.** A restore reads a range's ids once more, if any of its carts has changed since the base.

**The second fix.** The records show nothing if both uses begin with a refused sale, so the first one's `NOHOLD` still came back. From format 11 a range
records a notice whenever it forgets, at most about 24 times in an id window, and a restore takes over the last one that precedes the range's last change.
The inference then runs only on bases of formats 9 and 10. For those it gained one rule: a cart that takes a name dates afresh all the receipts that the
name still has, so any older one was forgotten. Without that, a part sale that had been made could be repeated into an old `NOHOLD`.
What an old backup can still bring back is an answer on which no later cart rests, which is the same as remembering it for longer.

We considered a flag on each new cart's change. It would have been smaller, but it ties the restore to how carts are stored, and does not end a spent gap.
A notice is stored under its range's first key, so after a merge it must reach every piece of the base that the range covers. The test merges for that reason.

That left [the names of an idle range](restore-revives-forgotten-id.md).
