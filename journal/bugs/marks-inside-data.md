# A mark inside the data folder went back with it

**How it showed.** With `--marks` inside `--data`, one folder that was rolled back lost an acknowledged sale on 20 of 20 keys.

**Cause**, **fix**, **test** and **cost** are those of [any mark that is rolled back](old-disk-with-its-mark.md). Such a `--marks` is now safe, and so is not refused.

**Tried and failed.** An independent review refused the flag by comparing paths. That misses a symbolic link, a bind mount, and a folder beside the data on the same volume.

**Found by.** An independent review.
