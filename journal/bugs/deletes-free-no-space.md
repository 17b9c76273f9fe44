# On full disks, deletes freed no space

With three disks of 512 MiB filled by Larch, deleting 30% of the keys often let no write in again. The cause, the fix and the tests are those of [the splits that filled disks](split-fills-disk.md).

With few large ranges on such small disks it still happened, and that needed [a second fix](one-range-wedges-full-disks.md).

**Found by.** An independent review.
