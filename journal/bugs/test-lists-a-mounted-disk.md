# A test listed a simulated disk while Pebble's cleaner changed it

**How it showed.** `TestNoValuePassesForABatchOfTheLog` failed once under the race detector.

**Found by.** The project's own tests.

**Cause.** `Disk.Files` took no lock, since the disk was not to be mounted. Several tests call it on one that is.

**Fix.** It takes the mount's lock, and so do the other ways of looking at a disk from outside.

**Test.** That one, under `-race`.

**Cost.** None.
