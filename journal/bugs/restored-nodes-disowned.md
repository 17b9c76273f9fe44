# After a restore from backups of different ages, nodes were taken for copies on their own folders

**How it showed.** Six nodes were restored, the directory's three from before a reboot and the others from after it. The cluster was whole and took writes.
At the next restart the others "proved" that the three had run in a cluster of copies, and those stood by for good.

**Found by.** An independent attack on [the fix by stays](copy-in-originals-place.md), which caused it.

**Cause.** A listener read the list of stays from the directory, but judged by its cache. That had a list from the later backup, with the same epoch, and refused the true one as no news.

**Fix.** A stay that is in the list which was read is no trace, whatever the cache has.

The same could befall the later backups, whose stays such a directory may never list. So a folder is not doubted if it has the incarnation that is on record for its node, and that is no earlier than its stay.
A copy's stay is later than any incarnation that it shares with its original.

**Test.** `TestACacheFromALaterBackupThanTheDirectorysProvesNothing` and `TestAFolderThatWasTakenInIsNotDoubtedForAnEarlierStay`.

**Cost.** None that is known.
