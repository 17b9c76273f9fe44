# A disk without inodes stopped commits and deletes

**How it showed.** With every inode taken and bytes to spare, 16 of 16 commits and deletes stayed `UNKNOWN`.

**Found by.** An independent review of disks.

**Cause.** Only bytes were measured and held back, so nothing was refused until the log needed a file.

**Fix.** A free inode counts for a quarter of a floor, and the free space is the scarcer of the two. So the one rule of headroom covers both. The ballast also holds 32 nameless
files. Named ones would need no descriptors, but would appear in every copy of the folder.

**Test.** `TestADiskWithoutInodesIsFullAndStillTakesDeletes`.

**Cost.** 32 descriptors, out of the state's share. A file system without `O_TMPFILE` has no ballast of inodes.
