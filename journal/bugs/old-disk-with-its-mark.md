# A mark that was rolled back with its disk was believed

**How it showed.** A node was put back to an earlier copy of its folder and of its `--marks`, while the one other node that had some writes was down.
It took its disk for current and voted: 20 of 20 acknowledged writes were lost.

**Cause.** A mark was any file with the right contents and this boot's id. A copy has both.

**Fix.** A mark is believed only where nothing can have put it back.

- It must be in a tmpfs or a ramfs, which no snapshot of a volume includes. A `--marks` that is on a disk gets only an empty file, whose
  inode and date name the real mark in `/dev/shm`. A volume that is rolled back whole thus leads to the true mark, which shows the loss.
- It is sealed with its inode and the time of its last change, which nobody can set. A copy has another inode, and a file that is overwritten in place
  has another time. The node's own stores go through a mapping, and leave both alone.

A mark that fails either test counts as none, as after a reboot: the replicas ask the other members before they vote.

**Test.** `TestAMarkThatHasBeenPutBackIsNotBelieved`, as a new file and in place, and `TestNothingOnADiskChangesAsAMarkAdvances`.

**Cost.** A restart counts as a reboot if the mark has been touched, even by `chmod`; if `--marks` is on a disk and `/dev/shm` does not outlive
the process, as in most containers; and always on a system without tmpfs.

**Tried and failed.** An independent review tied the mark to its inode alone, which misses an overwrite and a volume's snapshot.
A machine that is resumed from an image of its memory is [still open](memory-image.md).

**Found by.** An independent review.
