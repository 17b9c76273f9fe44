# On full disks, deletes freed no space

With three disks of 512 MiB filled by Larch, deleting 30% of the keys often let no write in again. The cause, the fix and the tests are those of [the splits that filled disks](bug-split-fills-disk.md).

It is mended only in part: with few large ranges on such small disks, [it still happens](bug-one-range-wedges-full-disks.md).

**Found by.** An independent review.
